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
