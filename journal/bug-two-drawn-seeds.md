# Two drawn seeds with no carriers break a promise (open)

- **Found by** 3,000 fresh seeds with `--no-carriers`, at f83a97a (simulated). Neither is traced to its cause, and any change draws a seed anew, so we do not know whether earlier commits have these faults.
- **Seed 14101336.** An author and a reader are wiped. The reader gives up that author's messages at heights 32 and 52. It gets the one at 53, and 9 ms later the one at 36, marked late. It had not been excused from that one.
- **Seed 14102518.** One of two members loses the end of its log, and gives receipts for three messages a second before its app reads them again. The judge says that it did not have them. The judge may be wrong, if they were in its log and only unread.
- **Tests.** `TestSeedInWhichAMessagePassesAnEarlierOne` and `TestSeedInWhichAReceiptFollowsDamage`, which are expected to fail.
