# A newcomer fetched one long record many times at once

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a purge of 40,000 posts, a newcomer took 340 to 393 MB (real).
- **Cause.** Each erased message began a pull for the same Redact, and each of up to 256 pulls allocated all of it.
- **Fix.** One pull for each neighbour puts a long record together, and all that want it share the result. A need that has been met begins no pull.
- **Tests.** `TestErasedMessagesShareOneDownloadOfTheirRedact` fails without the fix, with 103 MB for a record of 0.4 MB. `catch_up/purge_costs_newcomer_little_memory` passes, at 44 MB (real).
- **Cost.** A slow neighbour can hold up a record of 1 MB for 55 s before another is asked too, where that was 5 s.
