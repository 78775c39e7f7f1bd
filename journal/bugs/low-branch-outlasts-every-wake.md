# A long message under a member's start never reached it in short wakes

- **Found by** a model acting as tester, at 027ec258 (`cases/short_wakes/low_photo_arrives.py`, `short_wakes/low_album_reaches_restarting_phone.py`).
- **How it showed** (real). A member that had joined from now got neither a sleeper's photo nor any later message, in 25 wakes on 128 kbit/s.
- **Cause.** Under its start a member fetches by name, and only the bundles of a span went in parts. Each step down also waited for a pass over the whole log. The album was lost with each process, which the note of parked bundles has cured.
- **Fix.** On a thin line, named bundles go in parts and small pages too. The low ones have a pass of their own. The photo takes 3 wakes, and the album 6 (real, one run each).
- **Test.** `TestABranchUnderTheStartIsFetchedOverSeveralWakes`, seen to fail before.
- **Cost.** One byte in a fetch. It takes new keepers.
