# After a restart of Chromium, a site seemed to use 4.29 GB

- **Found by** a tester, which was a model. It is in the seventh release too.
- **How it showed.** After a few seconds of chat and any restart of the browser, every send failed as `full` if the site's quota was under 4.3 GB. That lasted for good.
- **Cause.** Chromium does not add what a sync handle writes to the site's stored usage, but takes a removed file's size from it. The count has 32 bits, and wraps. The tester showed that with a probe that had no code of ours.
- **Fix.** The node empties each file before it removes it. The usage then stayed at 5 to 6 MB through four restarts.
- **Test.** CI runs the case `browser/tab_has_its_quota_after_the_browser_restarts`, which failed 6 of 6 runs without the fix.
- **Left.** By reading, `destroy` removes files in the old way. A count that has wrapped is not mended.
