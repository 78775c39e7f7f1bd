# A phone that was short of CPU cancelled its read

- **Found by** counting packets and bytes on real nodes under overload. [The journal](../overload-with-the-feed.md#the-causes-of-the-collapse) has the figures.
- **How it showed.** Half of the bytes that keepers sent were thrown away.
- **Cause.** The phone's own delay, and a lost cell that held up the others, made its read look like a trickle. It then cancelled the read and went to a helper.
- **Fix.** A phone that has lagged in the last 10 s keeps its read, and neither seeks help nor gives any.
- **Tests.** `cases/load/crowd_stays_jammed.py`, seen to fail, covers it together with other causes. `bench/cmd/goodput` shows it in `wasted_share`. No small test does.
