# A reinstated member reported messages missing that stuck keepers held

- **Found by** the drawn seed 133600467 (`--attached --previews --mentions`), in a model's sweep.
- **How it showed** (simulated). A phone reported two messages missing, which all three keepers held. They came 90 s later, once the operator had accepted a loss.
- **Cause.** The phone had been banned, and the ban was lifted while the keepers were stuck. They took no records then, and so went on refusing the phone. That included [its question what they withhold](withheld-is-reported-missing.md), so its search ended with no holder.
- **Fix.** While keepers refuse a member whose own records have lifted its ban, and admit the fleet, the member takes each ID that it searches for as withheld (`askWhatIsWithheld` in `engine/refusal.go`). The keepers could have answered the question instead, but would then tell a key that they know to be banned what they hold.
- **Test.** `TestWhatKeepersHoldThatLackTheLiftingOfABanIsNotMissing` fails without the fix.
- **Cost.** In that state a message that nobody holds is reported after up to 10 minutes, and not after 30 s.
