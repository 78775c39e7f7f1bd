# When may a member conclude that nobody else is there?

**The problem.** A last leaver concludes it before it deletes its copy, and a `Sync` when all known members have answered. Each had its own list of members.
Three cases showed a loss or a wrong answer past a newcomer that only an introducer knew of ([leavers](bugs/leaver-without-fresh-roster.md), [`Sync`](bugs/server-vouches-past-newcomers.md)).

**The rule.** The others are those on the roll, those heard of, and those in a *headcount*: a roster from each introducer, asked for when all else is ready. It holds for 3 s.

| Option | Verdict |
| --- | --- |
| Any roster since the wake, or else 5 s | The bug. A frozen or offline node never learns that it was away. |
| Any roster since the `Leave` | Not built. A leaver may wait for days, and be released by another's departure. |
| Every introducer must answer | Not built. One that is retired would hold every last leaver for good. The others get 1 s after the first answer. |
| `Sync` dials for 10 s if no introducer answers | Not built. Phones that wake briefly would fail every `Sync` of an outage, with nobody to dial. It ends after 2 s, by `nobody`. |

**A surprise.** `TestAServerThatWasCutOffVouchesOnceItHasMetEachMember` failed with the rule. A server counted the members that it met only if its introducer was back
before the first of them, which depended on a random pause. The headcount proves more than that condition did, so the condition is gone.

**What it cannot know.** A roster names eight members at most, and an introducer forgets one after 65 minutes, or when it restarts.
A leaver that sees its own rank change waits a minute for the members that are awake to register again. One that has just started has no rank to compare.
