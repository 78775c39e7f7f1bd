# The signer started, and the store refused every URL

**Found by** a tester, on real stores and on a mock that follows Amazon's pages.

**What happened.** Every transfer failed with `file_refused` if the bucket's URL named its scheme's own port, if its prefix had a `=`, `+` or `:`, or if the credentials were temporary.

**The cause.** The path was signed in Go's escaping, which leaves those characters alone, while S3 escapes them. The default port was dropped from the signed host and kept in the URL. `skein signer` did not read `AWS_SESSION_TOKEN`.

**The fix.** The path is escaped by the AWS library's rule, the host is normalised once at the start, and the token is passed on.

**Tests.** `TestURLsForAmazonAreThoseOfItsSDK`, the odd prefix in `TestAURLWritesOnlyItsOwnBodyToItsOwnObject`, and the two cases `cases/attachments/signer_*.py`.
