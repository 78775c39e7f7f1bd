# On a thin line, one channel's backlog held up another's long message

- **Found by** a tester, which was a model, by reading the code.
- **How it showed** (simulated). On 128 kbit/s, beside 100 messages of 8 KB in one channel, one such message in each of two other channels took 43 s to be confirmed.
- **Cause.** One channel at a time uploads long pages. It ended a page and began the next in one step, so the others never found the line free.
- **Fix.** Channels that wait form a queue, and the line goes to its head after each page. The two messages now take 7.8 s.
- **Test.** `TestALongMessageGetsItsTurnBesideAnotherChannelsBacklog`.
- **Cost.** None showed. The backlog took 141 s, where it had taken 157 s (one run each).
