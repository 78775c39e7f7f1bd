# A keeper that hung while opening its channels blocked its siblings, and reported nothing

- **Found by** a model acting as tester, at 0fe3b940. The first half was a regression from aa13b6f9, which opened all channels before it spoke.
- **How it showed** (real). One read hung at a keeper's start. A second keeper then restarted, and waited in all 60 seats for as long as the first hung. The first said "filling", and `skein_disk_failing` stayed 0.
- **Cause.** With any channel unopened, a keeper answered polls with an empty report. So it was never silent and never fenced, and it never told what it held. Nothing watched the jobs that open channels.
- **Fix.** Once a job has run for 5 s, the keeper tells what it has opened, and claims no whole disk in the shards of the rest. Its siblings already know how to go on beside an empty disk. After 10 s the job counts as a fault of the disk.
- **A bug of the fix,** which a model acting as tester found: a fleet that restarted on slow disks said `stuck`, and advised `accept-loss`. A report now names the unopened shards, and the others say `waiting` in those. A sibling of 0fe3b940 still says `stuck`. `disk_slow/slow_opening_is_not_called_a_lost_disk` passes (real).
- **Other options, not built.** To set the channel aside would record a loss, and so turn a stall of a few seconds into a refill. To fall silent would take all the keeper's sound channels out of service.
- **Tests.** `TestSiblingsGoOnBesideAKeeperWhoseOpeningHangs` fails without the fix. `TestNoSiblingCountsOnAChannelWhoseOpeningHangs` guards the other side. `disk_slow/sound_keepers_go_on_beside_one_that_hangs_at_start` and `disk_slow/opening_keeper_reports_hanging_disk` pass (real).
- **Cost.** The up to 31 channels that share the job are served by the two others only.
