# A carrier that was cut off trimmed what its unspread bundle cited

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** The others had forgotten those IDs by its return, so its next message waited 35 s and they reported gaps for messages that they had had. In 4 of 4 runs (real, at 7242112), and in 1 of 10 of the audit's `trimmed-absent`. Nothing was lost.
- **Cause.** Retention kept what the member's unconfirmed messages cite, and its unproven bundles, but not what those bundles cite. A message of an author that lags cites far back.
- **Fix.** Before a trim the store follows its heads, and the cites of unconfirmed messages, through its own unproven bundles, and keeps the earliest record that each cites. If that holds up the trim, it asks for a proof at once. It reads the log for that, so a restart loses nothing.
- **Rejected.** Noting the cites as a bundle is packed, which a restart forgets. The least cited height, by which one very old cite would keep the whole log.
- **Tests.** `TestTrimKeepsWhatAnUnprovenBundleCites` fails without the fix. Case `gaps/cut_off_batcher_keeps_parents`. One row of `TestTrimStopsWhereItIsTold` had demanded that such a cite be trimmed, and now demands the opposite.
- **Cost.** A carrier that is cut off keeps its log from the earliest such cite on, past its limit, until a neighbour is back.

## It came back

The case went on failing in about 2 of 5 runs (real), with gaps at only some of the members. Of six traced real runs, four passed and two did not reach the setting, so the two causes below were found in the simulator.

- **The first receipt lets the carrier trim.** The member that gave it had fetched the old cites, but did not serve them all: not those that came as history, not a message inside one, and only 16. It now serves all three.
- **The carrier may have trimmed a cite before it packs it,** if the author lags by more than the limit. No rule for the carrier can mend that. So a reader no longer waits for the deps of a packed message that it has had, as was already so for a lone one. Most cites of such a bundle are of that kind.
- **Wrong guess.** We first told the case's story with all members linking at once. It passed on nine seeds and lags, since all then fetch before the first receipt.
- **Tests.** Each half of `TestCarrierThatWasCutOffIsHeardAtOnceByMembersWithShortMemories` fails without the fix.
