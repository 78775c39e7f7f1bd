# What bounds the files of channels that were left?

**The problem.** A folder keeps the keys and heads of each channel that it has left, so that a retry after a rejoin is not posted twice. A model acting as tester had a bot discard 400 channels under a budget of 1 MiB. Nothing counted or removed their 800 files.

**The choice.** They count in `DiskBytes`, in whole blocks, since a block is most of what they take. Past a quarter of a budget the oldest are forgotten, and `ForgetLeft` forgets all.
The case `leaving/left_channels_fit_the_budget` now ends with 62 files (real).

| Not chosen | Why |
| --- | --- |
| A bound with no budget | Forgetting weakens order after a rejoin. Only an app that limits its disk has asked for that. |
| An age | A clock that is set forward would forget everything. |
| A call for one channel | The files are named by a hash, and an app that has discarded hundreds no longer knows their IDs. |
