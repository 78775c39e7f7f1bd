# A newcomer's message was confirmed by one receipt, though its neighbour knew more members

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** Confirmed at once, with 1 of 4 others holding it, in 3 of 3 runs (real, at 7242112).
- **Cause.** A receipt counted the neighbour's present links, and not its roll.
- **Fix.** It counts both. Members of 366cc61 already read that figure as the members that are known.
- **Test.** `TestNewcomerWaitsForTheSleepersThatItsNeighbourKnows` fails without it. Case `confirmation/needs_three_receipts_for_newcomer`.
- **Cost.** Such a message waits 10 s, as it does at any other member.
