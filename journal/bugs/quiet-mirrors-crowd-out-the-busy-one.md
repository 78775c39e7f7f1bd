# Quiet channels took the memory and the places that a busy channel's mirrors needed

**What happened.** With 400,000 phones on real machines, most sleepers of the busiest channel had not caught up 180 s after its load. The keepers sent about 120 Mbit/s each in that time, of a budget of 595.

**Cause.** Nearly every keeper mirrored 32 channels, which is its limit, and gave each an equal share of 512 MB. So the busy channel's window held 16.8 MB of a log of 23 MB, though the other 31 took about 2 MB together.
A mirror refuses a reader that is further behind than its window. From about 215 s on, such sleepers had only the three seats and helpers. The keepers' `mirror_bytes` stopped growing at that time, and their egress fell.
Two keepers that had restarted also filled their 32 places with quiet channels, and then declined the busy one for the rest of the run.

**Fix.** The longest windows share what the others leave. Eight further places are only for channels whose readers take much at present.

**Test.** `internal/proto/keeper/mirror/service_test.go` has both rules. They have not run on many machines. A simulated channel of 600 with a window cut in proportion did not reproduce the failure: its line share fell from 0.23 to 0.18, and it drained as fast. The keepers were also short of CPU while all phones woke, so this was not the only cause.
