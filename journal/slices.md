# How does a reader use several holders at once?

## The problem

A phone gives about 4 Mbit/s, and a reader's line takes 30. The first feed read from one helper at a time. Two tests showed the cost: 2 MB from twelve idle helpers took
52 round trips where the fetch by height had taken under 25.

## Options

Only the last was built. The others were weighed on paper.

| Option | Against |
| --- | --- |
| Each of N holders sends the records whose hash is its number, modulo N | It needs no common order, but the slowest holder sets the pace, and each change of holders changes every request. |
| Slices by bytes from one position | Holders abridge and redact differently, so every later slice is off after one bundle of another length. |
| Slices by records from one position | One more record at one holder, such as its own message, shifts every later slice. |
| All records between two heights, as the old passes did | A sleeper's message is low and late, so no slice has it. That was the cause of the cancelled pages. |
| **The log's own order, cut where it first rises above a height** | Holders can disagree, but only about records near a cut, and the error does not add up. |

A slice is an ordinary read with one more field, so a keeper serves slices like a phone.

The reader knows no bytes for each height. So it does not count bytes: each holder's span of heights follows how long its last slice took.

## Where the slices end

The keepers' heads are seconds old when a reader gets there, and the channel has grown. Four endings were built in turn. The live p99 is from 600 phones, 60 s of the busy channel and seed 1 (simulated).

| The last slice | Result |
| --- | --- |
| Has no end, and begins at the keepers' heads | In the test whose channel goes on growing, 450 heights came from one helper. The look took 22 round trips, where 20 are allowed. |
| Slices go on beyond those heads, until one meets the end of a log | That test passed. But a phone that had its backlog needed up to a second of probing for the rest. Live p99 1.8 s. |
| Each slice names its holder's top. The last one is asked of a keeper early, and stands | Worse: 2.7 to 4.2 s. The keepers are busy, so it was a trickle, and a follower that lags does not join the mesh. |
| **The same, but it stands at the helper that is furthest on** | **0.95 s** |

## Other wrong guesses

- **A slice that changes hands can go on from its greatest height.** Low records follow high ones, and those were skipped. It now goes on after its last record.
- **A late slice should pass to an idle holder at once.** One large slice then passed between two helpers every 500 ms for ever. Each further holder now gets twice the time, three times at most.
- **Ever shorter slices end together.** The end of a catch-up became a dozen slices of one bundle, and a lost packet in any of them cost 300 ms. The last round is now cut at once.
- **A full, thin line should get one slice.** A helper with a thin uplink looks the same, and the reader stayed with it for 48 s. A reader always has two.
- **A batch that waits for an earlier slice is a slow batch.** That made phones think themselves short of CPU, and read at intervals.
