# On a full disk a ban hid nothing

- **Found by** a model reading [the journal](../changes-of-verdict.md) of bd7c819, and then shown on nodes with a disk in memory.
- **How it showed.** A reader whose disk was full went on showing the spam that a ban had dropped.
- **Cause.** Verdicts go by stored records, and their write found no room.
- **Fix.** A write that changes verdicts borrows the reserve.
- **Test.** `TestABanHidesTheSpamThatHasFilledAReadersDisk`, seen to fail before.
- **Cost.** The reserve is short by those records until there is room.
- **What is left.** A node with under about 64 KiB of history has no reserve, and another program may take what is lent. Hiding before storing was tried earlier, and lost a message in a crash.
