# Are the judge's excuses for keepers the promises' own?

The simulator's judge had gained two that it did not have at bd7c819. All runs are simulated.

| Excuse | Verdict |
| --- | --- |
| A keeper that is stuck after two lost folders is no holder in reach | **Not exempt, and removed.** bd7c819 said only that kept messages may be gone then, and its stuck keepers served the rest. [The system now passes without it](withheld-messages.md): 2,100 seeds of `--attached` had no wrong report. |
| Nor is a keeper whose fleet has no role | **Exempt, and stays.** At bd7c819 "a keeper has the role of its fleet's key", and members that know of a ban "exchange no messages with it". So it is no connected member, and to pass without the excuse a member would have to break that promise. It applies only if that keeper's records and a running member's both say so. |

Seed 702028 needs the second one for delivery too. The owner voids the fleet's Grant, and the only other member has vanished, so three messages are on no disk of anybody with a role.
The judge now waives such a message at the end of a run. `TestWhatOnlyABannedFleetHoldsComesOnceItIsAttachedAgain` shows that it is not lost.

Two more failures among those seeds were the simulator's own. Both also failed before the excuse went.

| Seed | It said | What had happened |
| --- | --- | --- |
| 700847 | A member from now lost a message, and got 44 out of order | They were written 50 s before it joined, and its start followed them. It had met only keepers, which had passed them. The judge counted what a phone has skipped as history, but not that. |
| 701139 | A keeper's deadline never moves | The simulator read the keeper's log at each change of status, met damage, and so changed the status again. Real readers wake only when the log is readable. |
