# Hundreds of skipped messages came after all

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A phone that was linked to other members skipped on a thin line, and then got 124 to 271 skipped messages (real, 6 of 6 runs). In some random runs it went on to refill the whole backlog.
- **Cause.** The tester suspected the following of an author's run. A build that prints showed that the fetcher simply still had 94 announced bundles in its queue. The whole backlog came once any ID under the skip had become an automatic gap.
- **Fix.** A skip ends the fetches under it that nothing needs, and drops the parked bundles that it declines. The gap at the end of a stretch takes the reason of the gap above it, and no ID under a skip becomes an automatic gap by a search.
- **Tests.** `TestASkipDropsWhatIsParkedOfItsBacklog` fails without the fix, and `TestDroppedFetchesBringNothing` covers the fetcher's part. We did not get the full queue in a simulated world, so only the case `previews/skipped_backlog_is_not_fetched` shows that end to end. It had 219 late messages without that part, and none with it (real, one run each).
- **Cost.** A low, new bundle whose fetch is ended comes when a neighbour next names it.
