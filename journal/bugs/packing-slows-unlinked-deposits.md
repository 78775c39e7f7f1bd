# A keeper packed deposits with nobody to spread them to

- **Found by** a model acting as tester, at bd7c819, in `wakes_collapse_beside_sends`.
- **How it showed** (real). 2,000 sends a second had a p99 of 2 to 4 s, while the keeper used one core of four.
- **Cause.** From 25 deposits a second a channel's were packed, and the second keeper's turn came after 0.3 s. That held up all of the load's 256 authors.
- **Fix.** In a channel that is not large, a keeper with no link to a phone packs only while the log has over 24 heads. The p99 was then 38 ms (real, one run).
  A first form, with 16 heads, left 2.8 s. It still packed in any channel that seemed busy, which a keeper's own bundles bring about.
- **Test.** `TestDepositsWaitForNoPackingWhileNoPhoneIsLinked` fails without the fix.
- **Cost.** Such messages stay in the log one by one, so a later catch-up takes more bytes. That was not measured.
