# On a 32 kbit/s line a catch-up stood still for most of a minute

- **Found by** the case `slow-link`, which failed in about a third of its runs after the change to receipts, and in none of 25 before it (real).
- **How it showed.** After 100 s a newcomer had half of 200 short messages.
- **Cause.** Its first requests timed out behind the line's queue, and it dropped what had been listed. Nothing listed that again until the head, a note of 60 KB, had come whole. The author's queries about earlier messages used to restart the listing by accident, and now cause no fetch.
- **Fix.** A round of Sync that lacks a head far above the log, with nothing queued, compares with that neighbour again.
- **What failed.** Sending no glances on a jammed link, and fetching nothing for a query during a catch-up: 6 of 16 runs failed with each.
- **Test.** Only the case, which passed 24 of 24 runs. The simulator's line, with the same rate and queue, did not show the fault on 48 seeds.
- **Cost.** A few more comparisons, within the reconciler's limit on waste.
