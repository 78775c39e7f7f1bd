# A former keeper kept expired channels for good

- **Found by** a model acting as tester (`cases/fleet_operations/former_keeper_hands_channels_on.py`), and its second cause by the test below.
- **How it showed** (real). After `fleet add` and then `fleet set --retain-age`, 38 surplus copies never expired and stayed charged. Later commands waited for them and failed.
- **Cause.** A former keeper leaves like any member, so it needs an heir that holds all its log under no tighter limits. But it took no new retention once it had lost the seat. And since keepers trim only under a list that a sibling has confirmed, it trimmed nothing, and offered what had expired everywhere else.
- **Fix.** It follows the list's retention. It trims once the three keepers have copied from it, while any keeper confirms its list.
- **A third cause,** found by the tester of that fix (`fleet_operations/former_keeper_hands_on_despite_trimming`). The others had trimmed under a limit that was since lengthened, so it would never trim as much. A keeper is now always the heir of another, once it has all that it wants.
- **Test.** `TestAFormerKeeperHandsOnThoughTheRetentionChanges` fails without either half of the first fix, and `TestAFormerKeeperLetsGoOfWhatTheOthersHaveTrimmed` without the second.
- **Cost.** None known.
