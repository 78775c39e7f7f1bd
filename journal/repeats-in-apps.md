# How apps see a repeat

**Problem.** A retry from a folder that has forgotten its first try reaches the log as a second entry, marked `Repeat`. Unchanged, the chat and
the page showed it as an empty message, and the page counted it as unread (`TestRepeatIsNeitherShownNorUnreadAndItsAnswersLeadToTheFirstTry`).
The options below were reasoned, and only the chosen ones built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How a send says "already sent" | `Submit`, which also returns the `Post` | A third result of `Send` breaks every caller. An error would turn a success into a failure. |
| The page's unread count, which was a difference of two positions | It reads on through each channel's unread messages, 500 at a time and for 200 ms a refresh, and stores the indexes of repeats | A count in the status makes every node search for repeats, also one whose app never reads |
| A repeat in the page's window | An element of no height | Leaving it out breaks the rule that the rows are an unbroken run of the log |
| An answer that names a repeat | The quote comes from `Message(id)`, and leads to the first try | Leading to the repeat would show nothing |
| A send that was not answered | The page offers it again at once, if the node's `device` is the same | [Its search and its wait](bugs/page-resends-in-doubt.md) are needless then, and are deleted |
| The same, after a wipe that kept the author's key | "Not sent", until it turns up or the user decides | Offering it would post twice: the key is another device's |
| `forgotten_answer` in the terminal | Send again without the ID, since `/reply` answers what this log has shown | |
| The same in the page | "Not sent", with the text kept | A stored draft may be older than a restore, so the page cannot know that this log had the question |

**Cost.** An open page now reads the unread messages of all channels once, which [its first design](chat-page.md#what-counts-as-read) avoided.
Until it has got through a backlog, the count may include a repeat.

## Times

Real, on folders and loopback, in µs, the median of three with the worst in brackets: `go -C apptest test ./httpapi -run - -bench 'Send|Repeats' -benchtime 200ms -count 3`.
The machine's 32 AMD EPYC cores had a load above 30, so only large ratios mean anything. `mobile` is called from Go.
In the histories every message is keyed, one in a hundred is a repeat, and the benchmark checks each mark.

| Job | Input | Go | HTTP | mobile |
| --- | --- | --- | --- | --- |
| A send with no key | 100 B | 1,600 (1,600) | 1,900 (2,100) | 1,500 (1,800) |
|  | 64 KiB | 1,700 (1,800) | 2,100 (2,500) | 2,200 (2,300) |
| A keyed send | 100 B | 1,500 (1,700) | 1,700 (1,800) | 1,400 (1,900) |
|  | 64 KiB | 1,800 (2,300) | 1,800 (1,800) | 1,800 (2,500) |
| A retry | 100 B | 20 (23) | 120 (130) | 23 (23) |
|  | 64 KiB | 200 (200) | 460 (540) | 260 (270) |
| Read all | 1,000 of 100 B | 1,000 (1,100) | 3,400 (3,700) | 2,000 (2,300) |
|  | 180,000 of 100 B | 720,000 (760,000) | 820,000 (850,000) | 700,000 (700,000) |
|  | 1,000 of 64 KiB | 240,000 (270,000) | 360,000 (390,000) | 170,000 (170,000) |
| A page of 100 | 1,000 of 100 B | 69 (80) | 310 (370) | 130 (130) |
|  | 180,000 of 100 B | 440 (440) | 980 (1,100) | 420 (440) |
|  | 1,000 of 64 KiB | 18,000 (19,000) | 38,000 (45,000) | 17,000 (18,000) |
| A message by ID | 1,000 of 100 B | 4.8 (4.9) | 96 (100) | 5.1 (5.1) |
|  | 180,000 of 100 B | 11 (13) | 97 (140) | 12 (14) |
|  | 1,000 of 64 KiB | 26 (29) | 430 (440) | 21 (21) |

A key adds nothing that shows beside the sync. Reading takes about 4 µs a keyed message in a long log, where a shorter one with no keys takes 1.1 to 1.9.
