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

A slice is an ordinary read with one more field, so a server needed ten lines, and a keeper serves slices like a phone.

The reader knows no bytes for each height. So it does not count bytes: each holder's span of heights follows how long its last slice took.

## A wrong guess

The last slice at first had no end, and ran to the end of its holder's log. But the keepers' heads are seconds old by then. In the test whose channel goes on growing, 450 heights
came from one helper at a time, and the look took 22 round trips where 20 are allowed. Now slices go on beyond those heads, four times as far as a holder has been shown to reach,
until one meets the end of a log.
