# A member that linked just after a loss never learnt of it

- **Found by** drawn seed 12200329 at size 3, at 366cc61. It was shown only in the simulator.
- **How it showed.** A rollback destroyed a message, and four members had parked its followers. A fifth gave it up and delivered them. One that had joined again just before the first report stayed synced, with nothing missing, and never got them.
- **Cause.** No summary names a parked bundle. Only an answer to a `Sync` names a missing ID, and that member had compared before there was one.
- **Fix.** A member whose search finds that a neighbour has given the message up tells all its neighbours of the parked heads. They fetch those, and report it too.
- **A first fix did harm.** It told them at every first report. A model acting as tester showed that one phone's gap then spread to the whole channel, and failed every `Sync` (case `sync/works_beside_phone_with_missing_message`).
- **Test.** `TestParkedMessageIsNamedOnlyOnceSomeMemberHasDeliveredIt` checks both sides, and the seed passes.
- **Cost.** Up to 16 small frames a link for each such search. `Sync` fails at the members that are told, until they give up too.
- **Left.** The word goes two links from the member that gave up. Those further away learn of it once that member writes.

Drawn seed 211855 later showed that the same 16 highest heads were named each time, so a member never heard of a lower branch. Each call now draws 16 (`TestEveryParkedBranchIsNamedInTheEnd`).

Drawn seed 108049 with keepers, at 1838a235, showed that all were told only if no neighbour had *forgotten* the ID. But a member from now says just that when it gives up an ID under its start.
Eight phones delivered 17 parked messages, and a ninth, whose only neighbours were the keepers, never heard of them. Now any neighbour that no longer waits is enough
(`TestAllNeighboursHearOfWhatIsParkedOnceOneNoLongerWaits`). With that line alone the seed passes at that commit.
