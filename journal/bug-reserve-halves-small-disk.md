# A full disk with an age limit was slow to clear

- **Found by** a model, when `full_disk_never_expires` failed once at f83a97a: after 60 s the keeper was still fetching the burst, and a send was refused.
- **A wrong guess.** We blamed the [narrower loans](bug-other-channel-takes-outbox-room.md), and undid them on the strength of three runs each: 35, 35 and 36 s without them, against 38, 55 and 60 s.
  Eight more runs each showed no difference, so they came back.
- **Cause.** Since [7ed0489](bug-budget-cannot-free-full-disk.md) the reserve covered the copy of a segment. On this 2 MB volume one segment is the whole log, so the burst needed three or four rounds of the age limit in place of two.
- **Fix.** That copy only saves waiting until the whole segment may go. With an age limit of five minutes or less the wait is short, so no room is held for it, unless a byte limit already calls for the copy.
- **Test.** `TestShortAgeLimitLeavesTheDiskToTheLog`, which fails without the fix.
- **Cost.** A budget that is first set on such a full disk may take until the segment expires.

| Real nodes | Reserve when full | Messages that fit | Until the disk works | Runs |
| --- | --- | --- | --- | --- |
| 366cc61 | 192 KiB | 1,604 | 17 to 19 s | 10 |
| ccc9f58 | 1,088 KiB | 790 | 36 to 65 s | 10 |
| With the fix | | | 19 to 23 s | 20 |

| Not built | Why |
| --- | --- |
| No such room under any age limit | With a limit of a month, a budget on a full disk would wait for weeks |
| Smaller segments under an age limit | The room for the copy still leaves too little for the burst's second round, by our estimate |
