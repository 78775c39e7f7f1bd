# Short runs that followed each other closely never uploaded

- **Found by** a tester, which was a model. It was a known issue.
- **How it showed** (real). On 64 kbit/s, 25 runs of 2 s, 0.7 s apart, confirmed 2 of 4 messages of 5 KB, and filled the line both ways.
- **Causes,** from a capture of the packets. We had blamed the links, but most runs had none.
  - The upload to one keeper delayed the small packets to the other two by up to 0.7 s. Those sessions sent everything twice, repeated it, and then counted as dead.
  - The next run's welcomes waited behind what the keepers still sent to the last run. Its six hellos in every 170 ms filled the uplink, and after 0.7 s it took the keepers for dead.
- **Fix.** While a long page is on its way on a line where pages have been slow, all sessions allow for a queue of 200 ms. And for 2 s a hello's try does not count if other packets come from its server.

| Build | Runs that the case took (real) |
| --- | --- |
| Before | Over 25 |
| Only the second change | 16, 19 and over 10 |
| Only the first | 6, 7 and 8 |
| Both | 4, 5 and 6 |

- **Tests.** `TestRunsThatFollowEachOtherCloselyUploadOnAThinLine`, which takes 15 runs, and over 30 without the second change or without both. The case is `short_wakes/short_runs_upload_in_four_channels`.
- **Cost.** During such an upload a dead keeper takes about 3 s to notice, in place of 1.
