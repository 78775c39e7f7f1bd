# After 24 departures, a member that had left was waited for again

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** The last leaver never deleted its copy, and a restored node refused every send.
- **Cause.** A roll kept only the departures that fit a frame, so a sleeper or a backup brought an old name back as staying.
- **Fix.** Up to 512 more are stored. One goes back into the frames when a neighbour still lists it.
- **Tests.** `TestMemberThatLeftLongAgoIsNotWaitedForAgain`; case `leaving/last_leaver_remembers_departures`.
- **Cost.** Up to about 25 KB more in a channel's settings. Past 536 departures the fault is as before.
