# A Sync that only a timer had ended looked like any other

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The server was away for 15 s. A `Sync` that was given 30 s succeeded after 10 s without a confirmed message (real, 3 of 3 runs).
- **Cause.** After 10 s of dialling, the doubt was dropped, and the caller was not told.
- **Fix.** While a public member or one of the invite has no link, the call goes on for up to 18 s. If no witness has answered by then, or by the caller's deadline, it succeeds with the new basis `ByNobody`. Failing instead would let one vanished member fail every call.
- **Tests.** `TestASyncGoesOnDiallingAServer` fails without the fix. `sync/woken_phone_asks_or_names_every_holder` passes, with the message (real).
- **Cost.** With such a member gone and no witness awake, the first `Sync` of a wake takes 18 s in place of 10. A program that compares the basis with `ByNeighbours` sees a third value.
