# On a full line a phone said `Synced` while it was over 20 s behind

- **Found by** drawn seeds with `--crowded`: 9 of 200. It was a known issue.
- **Causes.** Silence passed for no news in two places where the line could not have brought any.
  - The neighbours' word had no age. It stood while the phone's look waited for a minute behind other packets.
  - A watch counted as the keepers' word from when it was made, though its request had not left the phone, or its session's round trip was 6 s.
- **Fix.** The neighbours' word lapses at 10 s while keepers that answer have failed to assure the member for that long. Dead keepers keep nothing new, so their silence changes nothing.
  A watch does not count while its request has been on its way for 3 s, or while a round trip takes that long.
- **Not built.** Asking the neighbours again every few seconds would renew their word. In a hundred channels that alone takes about 13 KB a second.
- **Tests.** `TestTheNeighboursWordLapsesWhileKeepersThatWorkAreOverdue`, which failed before, and `TestARequestIsUndeliveredUntilTheServerHasAcknowledgedIt`.
- **What is left.** One of the same 200 seeds still showed it on one build. A phone whose sessions have all seemed dead for 10 s cannot tell a full line from a dead fleet.
