# A departure from a long roll took up to 25 s, and did not end in short wakes

- **Found by** a model acting as tester, on real nodes: 44 members, a 400 ms round trip and 20% loss. 366cc61 took about a second.
- **Cause.** Since [a leaver hands on every address](heir-lacks-addresses.md), each page for any neighbour was a new edition of the roll, which voided the heir's answer. So the slowest link took six round trips, and each new link began again.
- **Fix.** A page has a number of its own, and only the heir's pages must have arrived. They are sent together, to eight neighbours at a time. The addresses that are owed are fixed for each edition. A leaver with 16 names or more waits 4 to 6 s before it dials them all, in place of 2 s.
- **Tried.** All figures are real, from the case. Pages sent together to all neighbours took 1.5 to 11 s, and with fixed addresses 0.8 to 20 s: the line filled once the leaver had dialled 40 members. Four neighbours at a time took 0.9 to 11.5 s, and with late answers counted 0.8 to 5.9 s. The later dialling made that 0.8 to 4.5 s, and eight neighbours 0.8 to 3.1 s.
- **Tests.** `TestDepartureFromALongRollTakesFewRoundTrips` fails without it. Case `leave_pages_take_long`, in both kinds.
- **Cost.** On a loaded machine a later run took 1.2 to 6.1 s, so it is still slower than 366cc61. Among neighbours of that version, which merge their answers, it took 1.8 to 9.1 s. A leaver with a long roll and no heir among its neighbours looks for one up to 4 s later. The heir may lack the address of a known member that first links during the departure. That member is sent the addresses itself.
- **Still open.** The case wants a median under 5 s. It has failed about half of some series of runs with 5 to 7 s, also at ccc9f58. In six further runs side by side it passed, with 0.9 to 5.1 s for a departure (real). We have not traced the slow ones, and changed no code.
