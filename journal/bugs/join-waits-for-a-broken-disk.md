# `Join` waited for ever on a disk that was slow and then broke

- **Found by** the run of 400,000 phones. Three of the 254 slices never ended, so the run could not be judged by the lab's judge. One of them was the machine whose joins were slowest.
- **Cause,** by reading, since we have no stacks of those slices. `Join` tries again while the disk "does not answer". That error lasts until a late append has been cut off again. The lab kills a phone by unplugging its disk,
  so the cut failed for ever, `Join` never returned, and the slice waited for it. On a phone, a card that stalls and is then pulled out would do the same.
- **Fix.** While the cut fails, the error also says so, and `Join` returns it. A slice now also marks its notes as finished before it stops its nodes.
- **Test.** `TestJoinFailsIfASlowDiskThenBreaks` hung until its node was closed.
