# In a browser, the key "32" became a seed of zeros

**Symptom.** From JavaScript without types, `open({ key: "32" })` gave a node whose private key anybody knows. Other strings failed with "the key has 0 bytes".

**Cause.** The package copied the key with `new Uint8Array(key)`, which takes a number or a string for a length.

**Fix.** `open` fails with `bad_request` unless the key is a `Uint8Array`.

**Test.** `TestWebCallsOfTheAPI` got "ok" before the fix.
