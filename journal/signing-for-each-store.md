# How can a presigned URL forbid a header, on stores that disagree about signatures?

**The problem.** A URL that wrote 10 bytes could [copy any object](bugs/a-write-url-copies-any-object.md) on SeaweedFS and MinIO. The fix had to need no change from operators, and had to work for clients that are already shipped, which send no header but `Host` and `Content-Length`.

| Option | Result |
| --- | --- |
| A second key that may only put | Not tried. Every operator would have to make one, and a signer with the old set-up would have to refuse to run. |
| A signed header that spoils a copy, such as `x-amz-copy-source-if-match` | Shipped clients do not send it, so all their uploads would fail. Rejected on paper. |
| An upload by POST policy | It cannot copy, but it is another protocol, so again shipped clients fail. Rejected on paper. |
| Signature Version 2, which covers every `x-amz-` header | It does not cover the length, and Amazon has deprecated it. Rejected on paper. |
| One URL that signs the header as absent | This was my first guess, and there is no such URL. SeaweedFS drops a listed header that the request lacks from the signature, and MinIO looks for it in the query. |
| One kind of URL for each store, chosen by a probe | Chosen. On real SeaweedFS 4.18 and MinIO of January 2025, a plain write passes, and a copy gets 403. |

**The probe only reads.** A store checks the signature of a GET as it does that of a PUT. So the signer asks for a missing object with each kind of URL, with the header and without. The right kind gives 404 without it, and a refusal with it.
A probe that writes would prove more: it could tell a store that ignores the header from one that obeys it. But it leaves an object, and a new version of it each time in a versioned bucket.
So a store that refuses the header with no kind gets standard URLs and a warning in the log. We know of no real store that does so. One that did, and obeyed the header, would still have the hole.

**It fails closed.** While the store gives no clear answer, no write is signed. Otherwise a client could fetch a standard URL while SeaweedFS restarts, and use it for 15 minutes.
The probe does not verify the store's certificate. Operators with a private authority have so far given it only to their apps, and their uploads would have stopped. The price is that somebody on the path between the signer and the store could make it choose standard URLs.

**The signing is ours.** The AWS SDK always lists exactly the headers that it signs, so it cannot make SeaweedFS's kind. A test holds our standard URLs equal to the SDK's.

**A wrong guess.** I suspected `x-amz-meta-snowball-auto-extract`, which has MinIO unpack an archive over other objects. MinIO refused it as unsigned, so I took that guard out again.
A tester then sent the header twice, first empty. MinIO's check reads only the first value and its router any, and 19.6 KB overwrote another user's photo. The guard is back. A list of forbidden headers can always miss one that a store adds later.

**Cost.** Two to six small requests to the store every 15 minutes while uploads go on, and the signer must now reach the store.
