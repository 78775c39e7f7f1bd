# News of a give-up stopped after two links

- **Found by** a drawn seed, at bd7c819.
- **How it showed.** In seed 45160188 with `--size 3 --owned --keepers`, 10 deliveries were lost, with nothing reported (simulated).
- **Cause.** A member told its neighbours of what was parked behind a missing ID only if one of its own neighbours had gone past that.
- **Fix.** A new frame, `Owed`, has the receiver do the same. New neighbours are told too. The search's flag `SearchUnsure` would have needed no frame, but any member from now sets it, and a half-sent message would then have held everybody up.
- **Tests.** `TestNewsOfAGiveUpCrossesEveryLink` fails without the fix. The seed passes on bd7c819 with this change alone.
- **Cost.** One frame and one feature bit. The news still stops at an older node.
