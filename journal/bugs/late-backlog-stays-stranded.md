# Messages that had arrived late stayed stranded for minutes

- **Found by** a model acting as tester, at c127f9f.
- **How it showed** (real). 45 s after both others had all 601 messages, 471 were still stranded.
- **Cause.** Refusals were taken back only in rounds of 32. Shorter pauses between the rounds still took 44 s.
- **Fix.** A neighbour that takes one refusal back is asked again at once about the messages around it, and so on outwards. It first lost all its refusals, with which the case took 6 s (real, one run): see [why that changed](../stranded-confirmed-slowly.md).
- **Tests.** `TestRefusedBacklogThatArrivesLateIsConfirmedInOneGo`, seen to fail before; case `confirmation/late_backlog_is_confirmed`.
- **Cost.** What it still refuses is asked about once more.
