# A moderator that was cut off voided a confirmed post

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** 15 s into a cut, a mute got 204 at once, and voided a post that two others had confirmed (real).
- **Cause.** The call trusted `Status.Synced`, which stays true until the links end.
- **Fix.** Each call runs a Sync of its own.
- **Tests.** `TestAModeratorThatHasJustBeenCutOffLowersNobody`; case `moderation/cut_off_moderator_voids_no_confirmed_post`.
- **Cost.** A round trip. Just after a neighbour has vanished, a call waits for that link to end, up to 15 s.
