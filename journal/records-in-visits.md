# How does a visitor get, and give, an owned channel's records?

At first an owned channel joined the mesh at every wake, since records travelled only on links. So it had none of a visit's savings.
A model acting as tester also showed that a moderator could redact, sync with the keepers and sleep, and one time in seven the record had not left the phone (real).

**Built.** A look's answer has one digest of all records but the joins, which costs 10 bytes. If it differs, one call carries the digests of up to 256 ranges a tier, and the answer has the records of those that differ.
The same call asks for the passes that fetched messages wait for. The keeper asks back in the same form, so a look ends only once each side has the other's records, and the keeper has stored those that change a verdict.

| Lost | Why |
| --- | --- |
| The exchange of links, over a session | It takes a round trip for each hex digit and one more for the records, and its state hangs on a neighbour. Dropped on paper. |
| Only fetching, and joining the mesh if the visitor has more | Built first. `Sync` then returned before the keepers had the moderator's record. |
| Comparing the joins too | They always differ in a large channel, and only `Revoke` and the member list need them. `Revoke` joins the mesh. |

A banned key is refused, joins the mesh, and learns of its ban there. So the rules for what a stranger may see are in one place.

The work showed two older faults. Keepers took each other for keys whose passes had yet to come, so they never conferred about pushes: every message was pushed three times, and subscriptions were lost as disks were replaced.
And a tally never carried its count of joins, so they were compared on every link, a second apart, and `Revoke` on a visit ran out of time.

## An owner that attaches while asleep

`AttachFleet` handed over only the ticket. The keepers got the records by a link, so a sleeping owner's had none, and could not show a newcomer their own role.

| Option | Verdict |
| --- | --- |
| Keep the channel awake until a look has ended | Dropped on paper. A paused channel would publish its outbox and fetch its backlog. |
| Put the fleet's grant into the ticket | Dropped on paper. Keepers would then serve without the bans. |
| **The ticket's call carries the exchange above** | Built. It ends when the keeper takes no more and has stored all. A test does it with 1,500 bans, which take several calls. |

A keeper takes these records from any holder of the ticket, since it cannot know the owner's node before it has them. Each is verified as on a link.

## A muted writer's receipt

A writer that was muted in its sleep woke, and its deposit took one round trip where the records took two. So its app was told "kept", and then "void".
Refusing the deposit would leave the message in the outbox, ahead of all that the writer sends once it may again. Waiting for the records at every deposit would slow all sends while moderators are busy.
So a keeper's receipt names its records' digest only if they make the message void, and then counts once the writer has stored them. A mute that has yet to reach two keepers can still void a kept message.

## An erased message that came before its records

A member refuses an erased bundle until it has the author's pass and the redaction, and a visitor asked each keeper for an ID only once. If all had answered before the records did, the look waited 3 s or more.
The tester saw that in about one wake in 30 after purges, and guessed the cause. A scripted test showed it only with one keeper down. Now new records let a visitor ask again.
