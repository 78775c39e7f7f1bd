# How does a channel hide its texts from its keepers, and keep retries and old programs working?

## The problem

An always-on member could read and post everywhere: `grep` found texts on its disk. A keeper must hold and serve bundles, and do neither.
Three things constrain the design.

- A retry must be the same post, and a post hashes the payload. So sealing must be deterministic.
- Programs rebuild `Invite{Secret: ...}` from 32 stored bytes. Our own `mobile` and chat do.
- Older channels stay as they are.

## Where the second key lives

| Option | Verdict |
| --- | --- |
| A new version of invite, with a content key beside the secret | Our first plan. A program that stores only `Secret` would join a sealed channel with no key: it would read ciphertext, and post plain text. |
| A flag beside a root secret | The same program would derive another channel's ID, and be alone without an error |
| **The secret states its traits** | 24 random bytes, a mark of 7, and a byte of traits. The invite's text, the settings and every caller stay as they were. |

An older secret has the mark by a chance of 2^-56, and 192 random bits are enough. A secret that an app makes by itself has no mark, so its channel is not sealed.
The link secret is derived by HKDF and has a trait of its own, so a keeper's node knows that it cannot post, and `Join` refuses it as an invite.

We first let older releases parse a new invite, thinking that they would only find nobody. A tester (a model) showed a loss: the old node saved messages under the ID that it derived, and after its upgrade that channel was set aside for good.
A new invite now has its checksum inverted, so they refuse it. They call it damaged. A new version digit would have given a better error, but programs find invites by `skein1`.
What is left is a program that hands the raw 32 bytes of a new secret to an old library.

## What the seal covers

AES-SIV, from Tink, adds 16 bytes. The plan was to take the channel, the author and the whole tag as associated data. That breaks two lookups of an idempotency key, both of which compare payloads under different tags:
a copy that has become a new device looks under its earlier tags, and a folder that is unsure of its scope looks for a possible first try. Both would have seen other bytes, and answered `ErrKeyReused` or posted twice.
The tag's first four bytes are the same on all of an author's devices, and they end the nonce, where an unkeyed send has four random ones. So those are the salt, and a send is sealed once, before any lookup.
Two equal texts of one author look equal by a chance of 2^-32. The signature covers the whole tag anyway.

An ephemeral message carries its salt, and so grows by 20 bytes. The largest still fits its packet.

A message that does not decrypt stays in the graph, since keepers cannot tell and will name it. Readers get it marked `Void`, with no payload. Marking it `Unsupported` needed no new field,
but apps would then tell users to upgrade at a keeper's word.

Opening 100 bytes takes 2.2 µs and 1.3 kB of garbage (real, one run on a busy machine). Most of that is the library's key schedule for each call.

## What it did to the tests

Over a dozen Go tests failed, which was the harmless kind. The others that search files for a text assert that it is *gone*, and went on passing while proving nothing.
Running them in unsealed channels would have tested what no new user has. Instead the search now finds sealed bytes: a payload is a counter followed by AES-CTR, so it tries every offset of a file as a counter.
That needs neither author nor salt, and so finds a payload whose record is otherwise gone. Its first draft took the key from `Invite()`, which is empty once a channel is left. That is just when those tests look, so it now refuses an empty invite.
