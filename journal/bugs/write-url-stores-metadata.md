# Open: on SeaweedFS, a write URL also stores unsigned metadata

**Found by** a tester.

**What happens.** A URL for 10 bytes stores 900 KB in a header `x-amz-meta-…`, which no quota in `Authorize` counts. With `X-Forwarded-Prefix` it can also write to another bucket, if the signer's credentials may.

**Why the signer cannot end it.** A URL can [forbid only the headers that it names](../signing-for-each-store.md), and metadata may have any name. A proxy in front of the store can drop them. The signer could also take uploads itself, but shipped clients send them only to the store.

**Test.** `cases/attachments/signed_url_stores_nothing_beside_its_body.py`, which is expected to fail.
