# When is a member up to date, and a message confirmed?

Both had the same fault: they trusted whichever neighbours happened to be linked at that instant.

## Confirmed

"Three receipts, or all neighbours' if fewer" confirmed a message on one disk in the moment after a start, when one link is up.
Two devices with one key counted as one member, and one folder seen before and after a restart could count as two.

| Option | Why not |
| --- | --- |
| Always three | A channel of two never confirms |
| Go by the estimate of the channel's size | It counts members that left long ago. Not built. |
| **Three folders. Fewer if nobody knows of more, or after 10 s of dialling.** | |

A receipt says how many links its sender has, so a newcomer learns from its first neighbour that there are more members.

A drawn seed then found a channel of four in which one member was blocked for good behind a missing message. It never gave a receipt, so nothing was
confirmed and the outboxes filled. We first counted a neighbour that had not answered for a minute as out of reach. The quorum's own story failed:
a link that drops large packets looks the same. Now the neighbour says that it is blocked.

An author far behind used to wait for its whole catch-up before asking for receipts, since its own message came back inside a parked
bundle. It now logs its message alone when it sees it there.

## Up to date

"Not catching up" was true before any neighbour had spoken, so a client that woke, looked and slept missed messages.

| Option | Why not |
| --- | --- |
| The last summary of each neighbour | It may be older than the call. Equal logs send none. |
| Wait for every neighbour | One dead link costs its whole timeout, and a server has thousands |
| End on three answers, one of them synced | Built. On real nodes at 15% loss, 2 of 12 rounds missed a message that only a fourth neighbour had. |
| **Ask eight, with a serial. The silent get eight tries, or 3 s.** | |

A neighbour that is itself behind says so, and is asked again. Without that, two phones that wake together assure each other.

## One frame for heads

Sync had two frames of its own, and a second way to page through heads. A question is now a summary with a serial, and on a new link it is the greeting itself.
That removed a package and two kinds of frame, and 32 small groups and the quiet scenarios score as before. It saved almost no lines. We had expected 450, but
the frames were the small part: what takes the room is when a round may end, and each of those rules keeps a case of the promise.

An answer could not simply be the summary either. It must name a message that is saved and not yet published, and IDs that are known to be lost.
In every summary, the first would have neighbours fetch from its author what the carrier is about to pack, and the second would never be acked.

At a stream's start each revived link got a list of 30 to 60 heads. While the heads keep changing, only the highest is named now, in place of a limit for each link.
`thin.toml` went from 1,447 to 1,270 ms (geometric mean of 16 seeds, with small changes to pacing too), and `weak-nat.toml` from 1,585 to 1,475 (4 seeds). Twelve drawn worlds showed no gain: 1.84 and 1.91.

A member that follows a slow stream still takes up to 5 s to notice that it missed the last message. We did not change that. A stream's end looks like any gap, and
at one message a second over half of the gaps are longer than 0.6 s, so noticing that soon costs packets in each of them.
