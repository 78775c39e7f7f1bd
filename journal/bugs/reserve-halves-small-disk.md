# A full disk with an age limit was slow to clear

- **Found by** a model, when `disk_full/messages_still_expire` failed once at f83a97a: after 60 s the keeper was still fetching the burst, and a send was refused.
- **A wrong guess.** We blamed the [narrower loans](other-channel-takes-outbox-room.md), and undid them on the strength of three runs each: 35, 35 and 36 s without them, against 38, 55 and 60 s.
  Eight more runs each showed no difference, so they came back.
- **Cause.** Since [7ed0489](budget-cannot-free-full-disk.md) the reserve covered the copy of a segment. On this 2 MB volume one segment is the whole log, so the burst needed three or four rounds of the age limit in place of two.
- **A first fix, and its regression.** With an age limit of five minutes or less we held no room for the copy, since the segment soon expires whole. A model acting as tester then replaced that limit with one on bytes
  (`cases/disk_full/new_limit_frees_room.py`). The segment could neither expire nor be copied, and the disk stayed full for good.
- **Fix.** The reserve always covers the copy, and under an age limit the segments are small: a sixteenth of the log, or 128 KiB. A commit on a full disk trims as many as the reserve has room for, in place of one.
- **Tests.** `TestShortAgeLimitLeavesTheDiskToTheLog` fails at ccc9f58, and `TestByteLimitInPlaceOfAnAgeLimitFreesAFullDisk` with the first fix. Both cases pass (real).
- **Cost.** A burst under an age limit makes more files: about 16 for its first 2 MiB, and 11 more each time it doubles.

| Real nodes | Reserve when full | Messages that fit | Until the disk works | Runs |
| --- | --- | --- | --- | --- |
| 366cc61 | 192 KiB | 1,604 | 17 to 19 s | 10 |
| ccc9f58 | 1,088 KiB | 790 | 36 to 65 s | 10 |
| The first fix | | | 19 to 23 s | 20 |
| The fix, on a busier machine | 320 KiB | 1,297 | 22 to 32 s | 15 |

We had first rejected small segments on an estimate that the second round would not fit. It does, and the case allows 100 s.
