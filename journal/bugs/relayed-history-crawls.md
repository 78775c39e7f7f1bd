# History over a relayed link came at 20 messages a second, for good

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Two members behind symmetric NAT: 1,100 of 5,000 messages after 60 s (real).
- **Cause.** History is held to 1.5 times the uplink's proven rate, and a relayed link never asked for the echoes that prove one.
- **Fix.** It asks like any other. A relay drops what is over its quota without a queue, which no stamp shows, so the path is held just under that quota.
- **Tests.** `TestHistoryOverARelayedLinkComesAtTheRelaysPace`; case `catch_up/fast_through_relay`: all in 8 s.
- **Cost.** Introducers relay more, within their quotas.
