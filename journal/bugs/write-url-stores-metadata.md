# On SeaweedFS 4.18, a write URL reached other buckets, and still stores unsigned metadata

**Found by** a tester, which was a model.

**What happened.** With `X-Forwarded-Prefix`, a URL could write to another bucket, if the signer's credentials may. And a URL for 10 bytes stores 900 KB in a header `x-amz-meta-…`, which no quota in `Authorize` counts.

**The cause.** That release checks only the headers that a URL lists, and takes a proxy's prefix from anybody.

**The fix for the prefix.** The signer [probes](../signing-for-each-store.md) one more kind of URL, which lists that header too. Behind a proxy that sends the header, the store refuses this kind, and the signer uses the earlier one.
`TestAURLWritesOnlyItsOwnBodyToItsOwnObject` failed without it, on the real store. `TestSeaweedFSTakesWritesBehindAProxyThatNamesItsPrefix` covers the proxy. The probe costs MinIO's operators two more requests in 15 minutes.

**The metadata is still open, and no URL can end it.** Released clients send a PUT with only `Host` and `Content-Length`, to the store's own origin, so the URL must accept that request.

- Under Signature Version 4, the store's verdict depends only on the headers that the URL lists. That list is finite, and metadata may have any name. So the same request with an unlisted name is accepted too.
- Version 2 covers every `x-amz-` header, but not the length. That would trade a megabyte of metadata for a body of any size.
- The signer could read each object back and rewrite it. But nobody tells it of an upload, and the bytes would be stored by then.

So only the store can end it, and it has. By its source, SeaweedFS refuses unsigned `x-amz-` headers since its change 9121 of April 2026, and now takes the prefix only from trusted proxies. We have not run such a release, since conda-forge has none.
Its source still stores a few plain headers, such as `Content-Disposition`, whatever their length. We did not try those.

**Test.** `cases/attachments/signed_url_stores_nothing_beside_its_body.py`, which is expected to fail.
