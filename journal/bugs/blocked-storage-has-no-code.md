# Where a site may store no data, `open` gave no code or the wrong one

- **Found by** two testers, which were models. With cookies blocked, Chromium gave a bare `SecurityError`. A private window of Firefox gave `start_failed`, on which an app tries again.
- **Cause.** The package only checked that `getDirectory` exists.
- **Fix.** `open` and `destroy` call it, and a refusal is `unsupported`.
- **Tests.** `TestWebSaysWhyItCannotOpenWhereNoDataMayBeStored`. The cases are `tab_opens_in_a_frame_or_says_why` and `private_firefox_window_is_called_unsupported` in `cases/browser`.
