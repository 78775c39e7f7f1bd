# Beside an always-on member, a restored phone could never send

- **Found by** a model acting as tester, at 0fe3b940. It was a known issue.
- **How it showed** (real). Ann restored a backup. She and Bob synced in turn with an always-on member, and were never awake together. All her sends were refused.
- **Cause.** A recovery needs each known member's answer, and only keepers carried the question and the answer between sleepers.
- **Fix.** Every member now does that for its neighbours, with the keepers' own board of appeals (`shared/appeal`) and three new frames. A recovery that has heard from everybody also no longer dials the absent for 3 s, which a wake of 2 s never outlasted.
- **Not built.** The always-on member could compare with Bob and answer for him, which would serve a Bob of 0fe3b940 too. But Bob names Ann's parked messages only when he is asked in her name.
- **Tests.** `TestAnAlwaysOnMemberCarriesARecoverysQuestionAndItsAnswer` replaces the expected failure. It and `TestATestimonyThroughAMemberCountsOnlyOnceItsHeadsHaveCome` fail without the fix. `restores/restored_phone_recovers_through_server` passes (real).
- **Cost.** A recovery that waits for an absent member sends each neighbour a small frame every 30 s. A member remembers up to eight appeals for a day, in memory. All three members need this release.
