# A fleet with IPv4 and IPv6 addresses never got ready

- **Found by** a tester, which was a model. It is in the seventh release too.
- **How it showed.** `fleet replace` with an IPv6 keeper never ended in a fleet of IPv4 ones. After the next restart of another keeper, no message was kept at all.
- **Cause.** A keeper believes a new generation only from the sibling's listed address, since a machine that the key has moved away from may run again. It answered other callers with an empty report.
  Two keepers of different families each call from an address that is not listed, so neither ever learned the other's generation. Source NAT on both sides would do the same.
- **Fix.** That short report now carries the sender's own generation. The caller may trust it, since it called the listed address. An older keeper ignores it, so both keepers of such a pair need this release.
- **Test.** `TestKeepersAgreeThatCallFromAddressesThatAreNotListed` fails without the fix. The case is `fleet_operations/keeper_listed_by_ipv6_joins_an_ipv4_fleet`.
