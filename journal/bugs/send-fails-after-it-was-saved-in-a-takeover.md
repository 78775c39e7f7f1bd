# A send that failed with `start_failed` had been saved, so the manual's retry posted it twice

**Found by** a tester, with Chromium.

**What happened.** The tab that ran the node died after it had saved another tab's message, and before it replied. The site was out of reach, so the takeover could not load its worker, and the send rejected. The app repeated it, as the manual says, and everybody got the text twice.

**The cause.** The package retries an interrupted call under the key that it has made up. A failed takeover failed all waiting calls, that retry too, and the key was lost with it.

**The fix.** A call that was interrupted waits through failed takeovers, until its signal ends it. Only calls that no worker has seen fail.

**Tests.** `TestWebAnInterruptedCallOutlastsAFailedTakeover`, and `cases/browser/tab_send_repeated_after_start_failed_posts_once.py`.
