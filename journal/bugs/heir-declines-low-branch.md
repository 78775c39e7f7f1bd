# Members with retention declined a leaver's new branch

- **Found by** a model acting as tester, in the first version of [the roll](../the-roll.md). It was never released.
- **How it showed** (real). Two members moved on by 15,000 messages during a partition. On the other side two wrote 100 and left. At the heal the last copy was deleted, and nobody reported anything.
- **Cause.** A member called any ID under its horizon unwanted, and a leaver goes once all have what they want. But a low ID may be new.
- **Fix.** A head is unwanted only once it is known to have been delivered, which may take a look at the bundle. Height decides only under heads that the member has.
- **Tests.** `TestMembersThatHaveMovedFarOnStillTakeALeaversBranch`, seen to fail before; case `leaving/successor_takes_new_low_branch`.
- **Cost.** One flag in a frame.
