# Why do brief wakers fall behind in tunnels?

`skein-lab fuzz --brief --tunnels` failed 7 of 400 fresh seeds, from 72000000. All figures are simulated.

| Seeds | What the trace of a phone that stays behind shows |
| --- | --- |
| 72000345 | [A short page passed for proof of a wide line](bugs/short-page-proves-line-wide.md). That is fixed. On a later build the seed fails again, with a phone's 240 ticket calls unanswered, which is not traced. |
| 72000081, 72000176, 72000177, 72000228 | The tunnel takes 0.5-0.9 s to open, and at 20-37% loss each lost segment holds up all after it. A wake of 1.5-5 s then brings none to three answers in a row. |
| 72000036 | The same at 17%. Loans reach it, but it never ends its search for three messages that others report missing. |
| 72000379 | Only one keeper takes the ticket before the app is ended, and that keeper is then wiped. The simulated app sees a fleet, and never attaches again. That is [fixed](bugs/half-attached-fleet-is-adopted.md). |

We tried storing a visitor's wish, so that it leaves with the next wake's first packets, and wishing before two keepers have denied anything.
None of the five slow seeds passed: they lost 4,363 deliveries in all, against about 4,580. It is not kept.

A later sweep at 62545ba5 failed 91005990, 91008986, 91013994, 91016981 and 91019992. None of them is traced.
