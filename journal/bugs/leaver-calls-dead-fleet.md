# A leaver went on calling a fleet that was shut down

- **Found by** a model acting as tester, at 027ec258 (`cases/leaving/left_channel_stops_calling_keepers.py`).
- **How it showed** (real). A node that had never subscribed sent 65 MB a day after its `Leave`, and showed its way as blocked.
- **Cause.** A farewell was tried without a break, for up to 90 days.
- **Fix.** After 10 s in vain it rests for a sixteenth of its age, up to an hour. A start ends the rest, and so does a wake if the member had subscribed. Otherwise it rests at least ten minutes.
- **Test.** `TestALeaverSeldomCallsAFleetThatIsGone`, seen to fail.
- **Cost.** After a long outage, a node that stays awake may be pushed for up to an hour more.
