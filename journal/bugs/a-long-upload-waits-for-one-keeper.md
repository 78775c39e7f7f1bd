# A message of over 3 KB waited for one sick keeper

- **Found by** a tester, which was a model. Beside a keeper whose disk hung, 5 to 10 of 20 authors had nothing kept after 150 s.
- **Cause.** A long upload goes to one keeper at a time, and counted as progress for as long as that keeper acknowledged packets.
- **Fix.** It counts only while its own bytes are being acknowledged, at a round trip like the other keepers'. After 3 s without that, the next keeper gets it too.
- **Tests.** `TestALongMessagePassesAKeeperThatIsSilentOrCrawls`, and the case `keepers/long_message_passes_a_keeper_whose_disk_hangs`.
