# Objective-C that kept an ephemeral payload read freed memory

- **Found by** a model acting as tester, at c127f9f, by reading. Nothing has run on iOS.
- **Cause.** gobind hands a `[]byte` parameter of a callback to Objective-C as an `NSData` that points into Go's memory, and Go may collect that once the call has returned. Fields and results are copied, so messages are not affected.
- **Options.**
  - Pass an object with a `Payload` field. That cures it, and no released listener compiles any more, in Go, Kotlin or Swift. Only Objective-C gains.
  - Add a second method. An interface with one more method breaks the same programs, and gobind's proxies cannot be asked whether they have an optional one.
  - Keep the payloads alive. For good, that is an unbounded buffer. For a time, it only makes the fault rarer and harder to find.
- **Fix.** The first, after a release in which only a comment warned. Listeners get an `Ephemeral`, and the code that gobind generates for its `Payload` copies the bytes (read, not run).
- **Tests.** `TestNoListenerIsPassedBareBytes` holds every listener's method to that. `TestEphemeralPayloadOutlivesItsCall` reads the object after a collection.
