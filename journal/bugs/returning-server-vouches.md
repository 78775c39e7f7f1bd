# A server that had been cut off vouched on its return

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a cut of 90 s it ended a waking phone's `Sync` at once, without a message whose holders were awake and in reach (real, 3 of 3 runs).
- **Cause.** A public member stays a witness when its phones fall silent, since they usually only sleep.
- **Fix.** One that has lost its introducers, and has heard no neighbour since, stops being a witness at its next link. The first fix looked only at a first link. It passed its test and failed the case, in which the old links had yet to time out.
- **Tests.** `TestAServerThatWasCutOffVouchesForNobody` fails without the fix. `sync/has_all_when_server_returns` and `sync/server_vouches_again_after_fault` pass (real).
- **Cost.** After an outage of all introducers, a quiet server vouches for nobody until 40 s after one has answered again, since it cannot tell that from its own cut. At first those 40 s began only with the next wake, which a model acting as tester found. It now [ends sooner](introducer-outage-ends-servers-word.md) if each member has answered. A cut still goes unnoticed if the server has no introducer, or if it lasts under about a minute.
