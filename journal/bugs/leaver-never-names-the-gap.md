# A leaver deleted the last copy of a gap that its neighbour wanted

- **Found by** a model acting as tester, by reading the code at e7efe676.
- **How it showed** (simulated). Cay told Dan that she lacked his gap. She then inherited the 120 lines from two members that Dan could not reach, and left. All copies were deleted, and Dan never got the lines.
  Likewise, a leaver did not hand on a gap that Dan's app had given up by hand, although docs/retention.md promises that.
- **Cause.** A leaver names its bundles 32 at a time, lowest first, and stops at the first page of which a neighbour declines any. The history under a gap is declined, so the gap itself was named only
  if the history was short. Dan's own questions should have covered that, but he believed Cay's earlier answer for as long as their link lasted, and he never asked for a gap that his app had given up.
- **Fix.** When a handover begins, the member forgets what the leaver has said that it lacks. It asks the leaver for every gap that it seeks or that its app has given up, and answers the handover only once each
  is denied or on disk. This is on the heir's side and uses no new frame, so it also holds beside a leaver of an earlier release.
- **Not chosen.** The leaver could name its whole log after a refusal. That takes a round trip for each 32 bundles and each neighbour that joined from now, and would not help beside an earlier release.
- **Tests.** Seen to fail before: `TestALeaverHandsOnAGapThatItOnceLacked` and `TestALeaverHandsOnAGapThatTheAppGaveUp`. The wait for the disk was added from reading alone, and has no test of its own.
- **Cost,** by the code. A neighbour with open gaps answers a leaver later, by a second for each 16 gaps. A leaver that has another heir does not wait for it.
