# Messages that had arrived late stayed stranded for minutes

- **Found by** a model acting as tester, at c127f9f.
- **How it showed** (real). 45 s after both others had all 601 messages, 471 were still stranded.
- **Cause.** Refusals were taken back only in rounds of 32. Shorter pauses between the rounds still took 44 s.
- **Fix.** A neighbour that takes one refusal back loses them all, and is asked again at once. The case takes 6 s (real, one run).
- **Tests.** `TestRefusedBacklogThatArrivesLateIsConfirmedInOneGo`, seen to fail before; case `late_backlog_stays_stranded`.
- **Cost.** What it still refuses is asked about once more.
