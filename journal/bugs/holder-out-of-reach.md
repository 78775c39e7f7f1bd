# A holder was found and never reached, and nothing was reported

- **Found by** models acting as testers, at c127f9f.
- **How it showed.** In a line of four, with only the far end keeping everything, a member had no message and no report after 133 s, and `GiveUp` did nothing (real). A metered holder with eight links had the same effect.
- **Cause.** A claim had no time limit.
- **Fix.** The metered holder already admitted dials for history ([open faults](../open-faults.md), seed 942372). Now an ID whose holder has stayed out of reach for 60 s is reported as missing. The member goes on dialling, and settings do not give it up.
- **Tried.** Reporting every such ID broke `TestMissingIsNotRaisedWhileOneFarMemberHoldsTheMessage`, rightly: there the members on the way need the message too, and pass it on. So it is reported only if some member has trimmed or skipped it.
- **Not built then.** Members on the way [now fetch it for the asker](far-holder-called-missing.md).
- **Tests.** `TestSearchThatGetsNowhereIsReportedAndNeverGivenUpUnasked`; cases `gaps/holder_three_links_away_is_found_or_reported` (reported after 67 s) and `gaps/metered_holder_serves_or_gap_is_reported`.
- **Cost.** "Missing" now also covers a message that a member holds to which no link can be made.
