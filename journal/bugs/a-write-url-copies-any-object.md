# A URL that wrote 10 bytes could copy any object that the signer may read

**Found by** a tester, which compared the signer with real S3 servers.

**What happened.** A client added the header `x-amz-copy-source` to its upload. SeaweedFS and MinIO then copied that object into the client's own, which the client could read. So neither a quota nor `Authorize` held.

A second tester showed that the first fix missed a header with which MinIO unpacks an archive over any objects.

**The cause.** The signer relied on the store to refuse `x-amz-` headers that were not signed. Amazon's S3 does, and those two do not.

**The fix.** The signer finds out by a probe which kind of URL makes its store refuse those headers, and signs that kind. [The design](../signing-for-each-store.md) has the other options and the cost.

**Tests.** `TestAURLWritesOnlyItsOwnBodyToItsOwnObject` on both real stores, `TestNoURLWritesUntilTheStoreHasAnswered`, and the two cases `cases/attachments/signed_url_*.py`.
