# After a pause, a session's window could shrink but never grow

- **Found by** a tester, which was a model, in `scenarios/upload-after-a-pause.toml`. An author that followed the keepers uploaded at a small fixed rate, whatever its uplink, so its messages were seconds late for everybody.
- **Cause.** A window grows only while its field `binding` is set. After 2 s without an acknowledgement, `window.resume` replaced the whole struct, and so cleared that field.
  A reader sets it again at every flush, but a session's `Controller` sets it only once. Each cut for loss was then for good. Long answers and calls between keepers use the same controller.
- **Fix.** A restart keeps what the window's owner has set. The only other such field is `floor`, which it kept already.
- **Test.** `TestAControllersWindowGrowsAsFastAfterAPause`. Before the fix, four round trips took the window from 8 to 994, and after a pause to 9.
- **Cost.** None that we measured.

| The scenario's p99 wait, ms (simulated) | Seed 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- |
| Before | 7,324 | 1,098 | 817 | 1,278 |
| After | 481 | 592 | 817 | 415 |

The run of seed 6 does not meet this fault.

## What still misses the target of 700 ms

With [a second fix](unlinked-packer-spreads-nothing.md), the scenario's own seed has 499 ms. Of ten other seeds, on that build or one a few commits earlier, seven have 369 to 499 ms. Seeds 6, 23 and 31 have 0.8, 1.7 and 4.9 s,
and had 0.8, 0.9 and 4.1 s before this fix. Their sessions' windows are hardly ever full. In 23 and 31 the members count themselves as too few to follow, and the late messages are those of the stream's first 12 to 22 s.
For the first eight of those no keeper carries the stream, and in seed 31 the first seat logs almost nothing for 4 s. We have not traced why. `TestASeedInWhichABusyAuthorsFirstSecondsAreLate` is expected to fail.
