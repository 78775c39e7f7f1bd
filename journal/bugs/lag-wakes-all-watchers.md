# A keeper that lagged woke all its watchers, again and again

**Symptom.** An overloaded keeper answered several thousand watches every few seconds in channels that had no messages, and stayed overloaded.

**Cause.** The summons says whether the keeper lags, and a watch is answered whenever the summons changes. That was meant for busy channels, but also held for any whose round trip
had grown, as all do under overload. Each change cost about five packets for each watcher.

**Fix.** A channel says so only if it is busy, or has had a message in the last 5 s. [The figures](../waiting-in-line.md#further-causes) are from real processes. The test is `TestASilentChannelDoesNotSayThatItsKeeperLags`.
