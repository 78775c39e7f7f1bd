# A search that was refused counted as "nobody holds it"

- **Found by** a model acting as tester, from drawn seeds at c127f9f.
- **How it showed.** Members with dozens of gaps filled each other's 32 places. One gave up, after 123 s, a message that a connected member held (real).
- **Cause.** A search that found no room ended by the clock. [Standing searches](../standing-search.md) gave it far more room, but a refused one still ended, 60 s later. So did one that a neighbour had never answered.
- **Fix.** A refusal now acts like a claim: it spreads, stops the wait, and is voided by a renewal. A neighbour must have joined the search, or answered at its end. A search that is hindered for 60 s has its ID reported as missing, and settings do not give that up. It then rests for ever longer, and a member begins no more searches while its own are refused, so an overload drains. A member with thousands of links has four times the room.
- **Not built.** Evicting the highest ID would need a reliable notice to all who think that the member has joined.
- **Tests.** `TestSearchThatGetsNowhereIsReportedAndNeverGivenUpUnasked`, `TestRefusedSearchEndsOnceThereIsRoom`; cases `gaps/many_searches_all_end`, `gaps/search_finds_holder_in_crowd`. The cases did not reach their setting at first: see [expired text](spared-message-outlives-age-limit.md).
- **Cost.** A neighbour that keeps refusing or ignoring searches turns an automatic give-up into a report, which the app must answer.
- **Left.** A holder behind a neighbour that refuses for 60 s is not found, so its message is reported (`TestHolderBehindAMemberWithNoRoomForTheSearch`, expected to fail). The searcher cannot tell that from a refusal with no holder behind it, which must end in a report. A cure has to make the full member pass the search on, or name its neighbours.
