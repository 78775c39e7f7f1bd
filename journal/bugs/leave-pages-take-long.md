# A departure from a long roll took up to 25 s, and did not end in short wakes

- **Found by** a model acting as tester, on real nodes: 44 members, a 400 ms round trip and 20% loss. 366cc61 took about a second.
- **Cause.** Since [a leaver hands on every address](heir-lacks-addresses.md), each page for any neighbour was a new edition of the roll, which voided the heir's answer. So the slowest link took six round trips, and each new link began again.
- **Fix.** A page has a number of its own, and only the heir's pages must have arrived. They are sent together, to eight neighbours at a time. The addresses that are owed are fixed for each edition. A leaver with 16 names or more waits 4 to 6 s before it dials them all, in place of 2 s.
- **Tried.** All figures are real, from the case. Pages sent together to all neighbours took 1.5 to 11 s, and with fixed addresses 0.8 to 20 s: the line filled once the leaver had dialled 40 members. Four neighbours at a time took 0.9 to 11.5 s, and with late answers counted 0.8 to 5.9 s. The later dialling made that 0.8 to 4.5 s, and eight neighbours 0.8 to 3.1 s.
- **Tests.** `TestDepartureFromALongMemberListTakesFewRoundTrips` fails without it. Case `leaving/handover_takes_few_round_trips`, in both kinds.
- **Cost.** On a loaded machine a later run took 1.2 to 6.1 s, so it is still slower than 366cc61. Among neighbours of that version, which merge their answers, it took 1.8 to 9.1 s. A leaver with a long roll and no heir among its neighbours looks for one up to 4 s later. The heir may lack the address of a known member that first links during the departure. That member is sent the addresses itself.
- **The slow runs.** Some series of runs failed half the time, with 5 to 7 s. In the case the round trip leaps from 10 to 400 ms. Some leavers take that for a queue, and cut their uplink to 10 KB/s (real).
  The first round of pages and rolls is about 50 KB, and neighbours take turns, so the first heir was served no sooner than the last.
- **Second fix.** No further roll is queued while frames wait over 100 ms. On a simulated uplink of 64 kbit/s the median of 48 departures fell from 6.8 to 5.0 s, and on a fast one it stays 1.1 s.
  Paging fewer neighbours on a slow uplink gave 5.7 s by itself, and nothing on top. The real case cannot tell the two versions apart: it passed 18 of 18 runs before, and 10 of 10 after, with 1.0 to 3.2 s for a departure.
  `TestLeaverQueuesNoMoreMemberListsThanItsUplinkTakes` fails without the fix. The false cut itself remains.
