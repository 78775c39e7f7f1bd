# A tab's transfer failed after 1.4 s offline

- **Found by** a tester, which was a model, by reading.
- **How it showed** (Chromium, with an emulated network state). An upload failed with `file_store_unavailable` during 4 s offline, where the manual promises a minute.
- **Cause.** A transfer waits longer only for the system's errors of a missing network. A browser's `fetch` fails in one way for all causes.
- **Fix.** A fetch that fails while `navigator.onLine` is false counts as such an error.
- **Cost.** None. A browser that says that it is online, as behind a dead router, still gets four tries.
- **Test.** `TestWebTransferOutlastsAFewSecondsOffline` fails without the fix.
