# A long record crossed a slow link many times

- **Found by** a model, while it tested `Sync`'s wait for owed records.
- **How it showed.** A Redact of 0.8 MB took 7 s and over 3 MB between two nodes (real).
- **Cause.** A pull asks for 80 parts at once, and again after about a round trip. On a slow line they were still in the sender's queue.
- **Fix.** Each part that comes gives more time to those that were asked for after it.
- **Test.** `TestQueuedPartsAreNotAskedForAgain`: 0.4 MB took 4.8 MB and 30 s without the fix, and 0.5 MB and 4 s with it (simulated, 15% loss).
- **Cost.** None known.
