# A visitor that waited at a gap kept its keepers too busy to lend

- **Found by** `skein-lab fuzz --brief`, seeds 57011251 and 57021850, soon after 027ec258.
- **How it showed** (simulated). A phone lacked about 250 messages for 40 minutes, which nine others held.
- **Cause.** Each wake fetched again all that was parked. That used up the allowance of keepers with thin lines, and a busy keeper passes on no loan.
- **Fix.** A fetch rules out the parked bundles too.
- **Test.** Seen to fail before: `TestWhatWaitsAtAGapIsNotFetchedInEveryWake`.
- **Cost.** Four bytes for each, up to 4 KB a request.
