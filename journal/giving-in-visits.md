# How do the keepers get a message that only sleeping phones hold?

A model acting as tester found two losses on real nodes, each with a case in `cases`.

- `keepers/unkept_message_reaches_everybody`: three phones confirmed a message while the keepers were down, and its author went for good. The three then visited 15 times, and never handed it over. Only an author deposited, and a visit has no link on which a keeper could ask.
- `short_wakes/brief_wakes_upload_message`: an app that wakes, syncs and sleeps never got 20 KB to the keepers in ten visits. The look took one round trip, and `Sleep` cut the deposit off.

| Option | Verdict |
| --- | --- |
| Join the mesh if the keepers lack a head | The app sleeps as soon as `Sync` returns, before a link is up |
| Let `Sleep` wait for deposits | The system may suspend the process as soon as the app says that it is done |
| Send the visitor's heads with each look | About 25 bytes a channel and keeper at every wake, to learn what the visitor can work out |
| **After a look, deposit each head that no keeper named, and end the `Sync` after that** | Built. A wake with nothing to give sends nothing more. |

Only the last was built. Once the log has all that two keepers named, a head that it had before and that neither named is one that they lack. A deposit already brings a keeper all that its message follows.

The wait covers the member's own messages from before the call too, but not later ones, or a phone that keeps writing would never be synced. It ends after 10 s, at once if the keepers refuse, and after 3 s with no progress.
`Sync` then succeeds all the same, since what it promises is what the log has. A deposit is at most 128 KiB, so a long outbox gets further at each visit.

Two cases needed more. A keeper takes nothing from before its log begins, so its receipt says where that is. And in an owned channel it parks a message whose author's join it has missed, so the visitor then joins the mesh, where the keeper can ask for that.

## History that has expired

The tester then showed a third case. Keepers left trimmed heads out of their polls, since a sibling could never fetch them. So once a quiet channel's last message had expired, a keeper that refilled named no head.
A member that had slept through it was synced with no gap, and one that had it now deposited it again, which was pushed as news.

Now polls name those heads too, the answer to a want says that they have expired, and the keeper gives them up and goes on naming them. It thereby also says "trimmed" to a search, so a newcomer skips them by itself.
Leaving them to the channel's own search would have needed no new field, but a link and a wait for each quiet channel at every refill. We did not build that.
