# Two devices that joined in format 1 shared their idempotency keys

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** The laptop's send returned 200 with the phone's ID, and sent nothing (real).
- **Cause.** A stamp rested on the key and the first mark, and all folders of format 1 have the mark zero. Any two folders also share a mark once in 65,535 times.
- **Fix.** A stamp's signature takes a salt of 64 bits too. A new folder draws it. One of format 1 takes the hash of its log's first position, which its copies share. It still knows unsalted stamps under the mark that it had then.
- **A bug of that fix,** found by another model acting as tester: retention moves the first position, so a backup took another salt and posted a retry twice. Nothing in a trimming log stays put.
  So such a folder, if it trims or learns that it was restored, also accepts a message with the key's nonce and the same payload.
- **Tests.** `TestFoldersOfFormat1ShareKeysOnlyWithTheirCopies`; case `upgrade_devices_share_keys`.
- **Left.** Two such devices that trim, or were restored, still take one key with one payload for one message (case `upgrade_trimming_devices_share_keys`). A plain copy of format 1 whose log was empty has another salt.
