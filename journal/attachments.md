# Attachments: how to send a photo without holding up the chat

## The problem

A trial app sent a 3 MB photo as messages of 60 KiB, on a simulated phone line (15% loss each way, a 90 ms round trip, 5 Mbit/s up).
The sender's next text waited 21-27 s (3 runs), because an author's messages are delivered in order. Every member also had to download the photo.

## Where the bytes go

| Option | Result |
| --- | --- |
| Messages in the same channel | As above. |
| A channel for each file, with its invite as the pointer | On that line other text took 0.1-0.2 s, the upload 17-19 s and 8 MB, and the download 3.3-3.8 s (3 runs). But every reader can write to that channel, and no call deletes it from keepers. |
| The operator's object store | Chosen. It needs no change to the protocol, and an object store already has expiry, deletion and replication. It needs a server, so a channel with no operator has no attachments. |

The first two ran on a lossy simulated line, and the third did not, so their times cannot be compared with it. TCP at 15% loss will be much slower
than the manual's figures. That has not been measured.

The alternatives below were weighed and not built, unless they have numbers.

## Encryption

Tink was the first choice, since the project already depends on it. But its Go streaming AEAD (2.9.0) has only a sequential reader, and random access
would have meant computing its segment nonces ourselves. age (1.4.0) has `DecryptReaderAt`, so we use age.

The first version encrypted to a throwaway X25519 recipient, and unwrapped the file key from the header. The linter flagged that call as deprecated, and
the wrapped key had no reader anyway. A `Recipient` of four lines now takes the file key, and the stored header holds no copy of it.

An AEAD does not tie a reference to one content, since every reader has the key. So the reference also holds the SHA-256 of an index, which lists each
part's SHA-256. One hash of the whole file could not verify a range. The index takes 32 bytes for each MiB.

## Parts as objects, not a multipart upload

S3's multipart upload has parts of at least 5 MiB, so a 3 MB photo would always restart from nothing. It also needs the signer to create, list and complete uploads.
With one object for each MiB, the signer only signs GET, HEAD and PUT, keeps no state and never contacts the store.
The cost is two requests for each MiB, made in turn, and a file that is a folder of objects. Signing in batches and overlapping requests are the obvious next gains.

A file's ID is the hash of a secret that only the uploader has, and the signer signs a PUT only for that secret. Otherwise any reader could overwrite a file.

## Resuming

age draws a new key and nonce each time, so an upload can resume only from stored ciphertext. That costs disk equal to the file.
The stored copy is named by the hash of the content, not by a caller's key, so a file that has changed can never resume another's upload.
A retry encrypts the file once more before it knows that hash, which costs time but lets `Put` take any stream.

Nothing records progress, and nothing is synced but a finished download. A retry verifies the local copy, and asks the store which parts it has.
A local counter would be faster, but would be wrong after the store had expired an early part.

## Hosts

A URL in the reference would let any member choose where readers connect, and would make an allow list the only defence. So a reference has no host.
The allow list then only guards against a faulty signer. Redirects are refused, not checked: a presigned URL's signature covers its host, so a redirect has no use.
The cost is that all members of a channel must share one bucket.

## Size

The signer uses only the SigV4 package of AWS's SDK, which adds two modules. minio-go would have added more than ten. It is a package of its own, so `mobile` links none of it.
In stripped linux/amd64 builds, a small program on `mobile` grew from 15.89 to 16.13 MB (6.19 to 6.28 MB with gzip), and `skein` from 24.28 to 24.64 MB.
Those builds still had the X25519 call. The root package does not import `files`.

## Wrong guesses

- A test expected a range to cost three parts: the first, the last and its own. It can cost four, since age's last chunk of 64 KiB may lie across two parts.
- The first upload to a new SeaweedFS took 13.3 s, and later ones 0.06 s. We guessed that the readiness probe was too small, and then that the server was
  creating volumes. Neither change helped. Its verbose log showed that the master refuses to assign space while it warms up, after accepting one write.
- `http.ServeContent` sends its status before it reads, so a range that began in a damaged part would have been a 206 with no body. The handler now holds the status until the first byte.

[The manual](../docs/attachments.md#performance) has the times.
