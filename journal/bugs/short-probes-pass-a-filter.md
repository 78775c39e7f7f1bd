# Short probes kept a member out of the tunnel

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The path dropped UDP over 500 bytes. A message of 2,000 had not come in 90 s (real).
- **Cause.** A probe had 17 bytes.
- **Fix.** Only a probe of 1,096 bytes shows that UDP works, and its answer is as long. A channel that has neighbours and stays behind causes a search.
- **Tests.** `TestAPathThatPassesOnlyShortPacketsIsLeft` fails without the fix. `tunnels/taken_when_long_packets_are_filtered` passes (real).
- **Cost.** A search sends a silent server up to 11 KB. A server that runs bd7c819 answers briefly, so only the way there is tested.
- **What the first fix missed,** found by a model acting as tester. An author whose own long message could not get out stayed on UDP, since it was up to date (real). An outbox that stays unconfirmed now causes a search too. `TestAnAuthorLeavesAPathThatHasBecomeTooNarrow` fails without that.
