# A forged welcome with a weak key spoilt a session's handshake

- **Found by** a model acting as tester, by reading bd7c819.
- **How it showed** (scripted). After such a forgery, the keeper's real welcome no longer opened. By the code, the caller then waits 10 s. The forger must see the hello.
- **Cause.** The Noise library rolls back after a message that fails to open, but not after a failed key exchange.
- **Fix.** A weak key gives a secret that the peer cannot know, so its message fails to open. Giving zeros, as links do, would let anybody pass as a weak static key.
- **Test.** `TestAWelcomeWithAWeakKeyDoesNotSpoilASessionsHandshake` fails without the fix.
- **Cost.** None.
