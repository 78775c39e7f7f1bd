# Keepers were told what the disk had refused

- **Found by** a model acting as tester, at 330eb025 (`cases/subscriptions/pushes_follow_status_after_unstored_resume.py`).
- **How it showed** (real). After a `Resume` on a full disk and a restart, the channel was paused and pushed. Drawn calls showed the same for an endpoint, which no later `Pause` could mute.
- **Cause.** Only a pause waited for the disk. The restart forgot the rest, and that it was owed.
- **Fix.** [One rule](../owed-wishes.md): nothing but an end is offered until it is stored.
- **Test.** `TestAResumeCountsOnlyOnceItIsStored` and `TestKeepersPushAsTheAppHasLastAsked`, seen to fail.
- **Cost.** A `Resume` or a new endpoint that fails for lack of room brings pushes only once there is room.
