# A quiet member confirmed by two receipts without dialling anybody

- **Found by** a model acting as tester, on real nodes, with no fault.
- **How it showed.** A phone with two links confirmed in 0.1 s with 2 of 7 holders, all seven awake (3 of 3 runs, at 366cc61).
- **Cause.** The 10 s of dialling were counted from the last loss of a link. But a quiet member that has the links it wants dials nobody until it has a message.
- **Fix.** They count from when it began to have messages, unless the mesh would have linked to any member in reach by itself.
- **Test.** `TestQuietMemberLooksForAThirdHolder` fails without it. Case `confirmation/needs_three_receipts_on_idle_phone`.
- **Cost.** In a quiet channel with an introducer, with three or more others known and under three in reach, the first message after a pause of 10 s takes 10 s to confirm.
