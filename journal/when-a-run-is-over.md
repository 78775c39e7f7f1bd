# Why did runs wait out their settling time with everything delivered?

It happened in about one real run of `fifty.toml` in three, and in the simulated `kestrel.toml`, where it took nearly half of the time.
The causes were two, and both in the lab. Neither report said what it was waiting for. Now both do, under `unsettled`.

## Real runs: half-written events

An app stores an event's kind last, into a mapped file, and the monitor reads that file with `pread`. But the system may copy in any order. So the monitor
could see the new kind with the old, zero fields, and keep a wrong digest of that app's messages for good. The judge reads after the end, and was never misled.

A test that keeps the reader at the writer's heels saw 125, 171 and 150 torn events in 500,000. The reader now counts the whole events, and then reads them again: none is torn.
I did not catch it in `fifty.toml` itself, so that this is its cause is an inference.

## The simulator: somebody always writes

A run was at rest only if no phone had a commit under way. A phone stores its neighbours up to every 30 s. In a quiet channel of 3,000, which started within 5 s,
2 to 7 phones were in a commit at each look during 5 s of every 30. `kestrel.toml` spreads its starts over 30 s, so that never ends. That too is an inference: it was not run again at full size.

A commit may still deliver something, so it cannot simply be left out. One now counts unless it began after the last look, and all were at rest then but for their commits.
