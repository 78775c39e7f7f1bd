# Keepers whose clocks were set back never pushed new mentions

- **Found by** seed 104220492 of `--mentions --mirrors --keepers` (simulated). The clocks of a channel's three keepers were wrong for a few seconds, and 123 mentions got no push.
- **Cause.** A subscription is owed only the mentions that were kept after it began. A keeper compared those two times as dates. So with its clock set back to before the subscription, it took each new mention for an old one.
- **Fix.** The keeper converts the subscription's beginning to its monotonic clock when it learns of it, and compares on that clock.
- **Test.** `TestAMentionIsPushedByKeepersWhoseClocksWereSetBack` failed without the fix.
