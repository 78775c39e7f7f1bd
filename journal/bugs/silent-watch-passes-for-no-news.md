# A visitor stayed synced while its one watch was silent

- **Found by** a model acting as tester, and left at 027ec258 as two expected failures.
- **How it showed** (simulated). `Status.Synced` stayed true for 21 s on a path that drops long packets, and for 3.5 s while the watched keeper was cut off.
- **Cause.** Only one keeper could tell of news, in an answer that carries the messages.
- **Fix.** After a second, a visitor also keeps a call open at another keeper, which names only its highest heads. If the watch then stays silent for a second about one of them, the visitor looks again.
- **Tests.** Seen to fail before: `TestAClientWhosePathDropsEveryLongPacket` and `TestAClientThatWatchesACutOffKeeperIsNotSynced`.
- **Cost,** by the code. A visit of over a second holds a second call for each channel, renewed at most once a second, and pings a second keeper. Older keepers refuse the call, and the visitor then does as before.

A look every second would need no new call, but would cost a phone in 100 quiet channels 100 calls a second.
