# How does each mention get its push?

A channel's push names its newest message and stands for all earlier ones. In the busiest channel that is 30 pushes a minute to each subscriber, and a message that
is meant for her is almost never the one that is pushed. We wanted pushes for mentions only, with none lost behind a later message or in a keeper's failure.

## The tag

Keepers cannot read the text, so the names must be outside it. Messages already had optional extensions, which the last release signs, stores and relays unread. The choice was the tag. We compared these on paper.

| Tag | Hides | Costs | Verdict |
| --- | --- | --- | --- |
| Salted for each message | Whether two messages mention the same member, from those who do not know her key | A hash for each subscriber and message: 6 million a second at 20,000 subscribers and 300 messages a second. No index is possible. | No. Keepers and members know the keys anyway. |
| Keyed by the readers' secret, and handed to the keepers with each subscription and summary | Mentions of members who never subscribe or ask for a summary | A further field in both calls | No. Nearly every phone does one or the other, so the promise would be empty. |
| **A hash of the channel and the key** | Nothing, from those who know the key | One lookup for each tag | Built. The threat model says what it reveals. |

## The subscription

It had to pass through keepers of the last release, which store and copy subscriptions, and through the phone's machinery for pauses, refusals and restores. A fragment on the endpoint does both with no change to either.
An old keeper then pushes too much. The other choice was to mark the row as muted for old keepers. Then a fleet of old keepers would accept the subscription and never push, so we chose the louder failure.

## Who pushes

| Option | Verdict |
| --- | --- |
| Add mentions to the sweep, which knows how far the log is pushed | No. That mark is one place in the log, and an old sibling or a restart moves it past messages on the grounds that a later push stands for them. |
| Store the open pushes, and copy them to the siblings | No. It takes a synced write for each mention, and a keeper with an old disk still needs another way. |
| **Each keeper derives them from its own log, and closes one only on proof** | Built. The log and the table are replicated already, so a restart, a wipe and a failover are one case. |

The price is that three keepers which restart together repeat the last hour's mentions. In the real run below the service took 476 posts for 253 mentions, with that restart and with reminders. A keeper that starts also reads an hour of the log, if the channel has a subscriber to mentions.

Three details were not obvious.

- **A renewal hides when a subscription began.** Apps subscribe at each start, and a row has only its last date. A restarted keeper that went by that date would excuse a mention whose push had been failing since before the renewal. So it assumes that the whole hour is owed, and drops a mention only if a sibling has seen the subscription begin after it.
- **The service collapses pushes too.** All pushes of a channel had one `Topic`, so a service that held them for an offline phone kept only the last. A mention's topic now includes its ID.
- **A message that the app has read is pushed all the same.** "Has read the log to its end" is no proof after a skip.

## Summaries

A count over a million messages needs an index. We did not build one on disk: it would need its own trimming, redaction and repair. The index is in memory, begins at the first summary of a long backlog, and grows backwards in steps. Until it has got there the summary says that its list is incomplete.
The lists of short backlogs come from the walk that counts them, and are exact.

The cost is that a keeper's first list for a million messages was complete only after 11 s (real, one run, on two shared cores). Each summary meanwhile came within 0.2 s. Most of that time is the pause of 2 ms after each 256 messages, which leaves the keeper's engine to others.

Our first version began the list at the first message that is higher than the member's log, as the estimate of `New` does. It missed a mention that was written offline, and called the list complete. We found that by reading, and a test then showed it.
The list now begins 512 entries before the member's own heads, and the member drops what it has. That margin is a guess, and no proof.

## Checks

| Check | Result |
| --- | --- |
| Drawn seeds with mentions (simulated) | 200 plain seeds, of which one failed (below). After its fix: 60 fresh plain ones, 40 with owned channels, 16 with brief wakers and 30 with previews, all passed. In owned channels the judge checks only that nothing else is pushed. |
| Planted faults (simulated) | Of 30 seeds, 26 caught pushes of other messages, and 4 caught a later mention replacing an earlier. None caught "no failover" or "no reading of the log at a start", presumably because each covers for the other. The scripted tests in `internal/proto/keeper` catch both. |
| Real processes: 100 messages a second, each keeper killed, one wiped, then all three killed while the service answers 503 | All 253 mentions waited at the mock service, and nothing else did |
| Real processes: keepers of the last release upgraded in turn, beside an old phone | All 146 mentions were pushed |

Seed 80 found a fault. A phone was reinstalled, got a mention from a member before the keepers had it, and subscribed anew. The keepers took the message for history that the device already had, although its earlier subscription was owed the push. A subscription that replaces another now inherits its debts whole.

## VAPID

| Option | Verdict |
| --- | --- |
| `webpush-go` 1.4.0 | We read it. It offers VAPID only inside its own send, which signs a new token for every push. Apple is said to refuse tokens that change too often. Its send would also have replaced our handling of 413 and our encryption, which phones need for decrypting anyway. |
| **`golang-jwt`,** which that library signs with | Built. VAPID is one ES256 token with three claims. A keeper uses each for two hours. |

The mocks verify tokens with the standard library in Go and with `cryptography` in Python, so they share no code with the signer. No real service was reached.
Writing down the services' addresses showed one fault: Windows' endpoints end in a slash before the query, which the check of paths refused.

## An independent check

A model that had not written the feature listed the promises of the manual before it read the code, and then compared records of real processes with them. All services were mocks on loopback, and the machine was busy.

| Promise | Check | Result |
| --- | --- | --- |
| Each kept mention gets its own push through failures, and nothing else is pushed | Real keepers, killed, wiped and frozen in turn. 121 subscribers through `mobile`, some restarting, and an author through Go. One service on HTTPS refused a tenth of the posts, and another hung. | In three runs all 10,557 pushes that were owed came, and no other. From kept to pushed, p99 was 1.1-1.7 s, and the slowest 3.7 s. |
| A waiting mention heeds redactions, bans, pauses, leaving, a new endpoint, a restore and a second device | `mentions_meet_other_features.py`, through HTTP at 15% loss | Held in both runs |
| A keeper posts only under the listed URLs | Unlisted hosts and paths, `..`, and a redirect, in both of those | The unlisted mock got no request |
| Another keeper pushes within about 10 s | Simulated, with the gateway out of reach of the first keeper, or of the first two | 8 s; 20 s |
| Keepers of the last release | `mentions_beside_old_nodes.py` | Held, with 138 mentions |
| Messages without mentions cost what they did | Real, 1,500 messages, three runs of each build in turn | Keepers took 2.1-2.3 s of CPU before, 1.8-2.5 s after, and 2.0-2.3 s with a subscriber to mentions. A reader got 518-533 KB before, and 518-536 KB after. So a change of under about 15% in CPU would not have shown. |

It found three faults. Each has a test that failed before its fix.

- **One failing endpoint stopped all mentions of a busy channel.** A keeper remembers 131,072 tags and alerts, and made room only at the oldest end. An open alert there blocked that for an hour, and the keeper stopped reading its log. It now passes over open alerts.
- **A keeper that restarted in such a channel repeated what its siblings had forgotten:** 98,310 posts in a simulated run. A sibling now knows from which index on all that it has forgotten was pushed. The same run makes 6 posts, all for one new mention.
- **Mentions that a member already had filled its summary.** The 512 entries behind its heads counted towards the 32, so a summary could list none and say for ever that there were more. The keeper now walks down from the member's heads, and leaves out what lies under them.

One failure is not fully explained. `mentions_outlive_keepers.py` once found a wrong list in the first summary after the keepers' restart, and printed no details. Ten further runs did not show it, nor did 143 summaries taken right after a push.
The likely cause is the case itself: it asks only once, and a keeper's first list covers only 2,048 entries. That run had the longest log, and with fewer mentions the case fails in the same way, with `MoreMentions` set. We left the check as it is, and it now prints the list.
