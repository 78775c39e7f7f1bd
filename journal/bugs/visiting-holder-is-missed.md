# A message was reported missing while its holder kept visiting

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The message had expired at the keepers. Its holder woke, synced and slept 18 times while Bob searched, and he never got it (real, 3 of 3 runs).
- **Cause.** The summons made the holder dial, but its `Sync` had already returned. And after the report, the search rested for up to ten minutes, in which the keepers summoned nobody.
- **Fix.** `Sync` waits briefly for a summons, as for any [need](../needs-of-a-visitor.md). In a channel with keepers, a phone's search for a missing message rests for at most 20 s, so it stands for as long as the phone has links.
- **Tests.** `TestAHolderThatOnlySyncsServesASearch` fails without the fix, both before the report and long after it. `gaps/holder_without_links_is_found` passes at the first visit, also with `rare` (real).
- **Cost.** A summoned `Sync` takes 1.5 to 4 s. A missing message costs each link about one frame a minute.
