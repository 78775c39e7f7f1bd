# A message that had long been missing cut the next search to 3 s

- **Found by** a model reading the code. It was shown only in the simulator.
- **How it showed.** A member with retention had one missing message for three hours. After a short absence it gave up history that a keeper had, which was back 15 s later.
- **Cause.** A member that trimming outruns waits only once, so its time at gaps under the neighbours' floors is added up. Each repeated search for the old message counted too, once the floors had passed it. Only being synced clears the sum, and a member with a missing message never is.
- **Fix.** A gap counts for one search at most, and a search that shows a message never to have spread clears the sum.
- **Test.** `TestOldMissingMessageShortensNoLaterSearch` fails without the fix. Its first form waited one hour and passed, since the repeats are rare.
- **Cost.** A phone that is outrun in just those 30 s waits for one more search.
