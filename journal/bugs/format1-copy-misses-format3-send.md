# A copy from the first release posted a retry twice if the third release had sent the message

- **Found by** a model acting as tester, on real nodes, at ccc9f58.
- **How it showed.** A folder joined under cbd3bc4 and was copied. It sent under c127f9f, and was upgraded again. The copy was put back, had the message in its log, and the retry made a second.
- **Cause.** c127f9f drew a new mark for such a folder, and made stamps without a salt. The copy looked for those only under the mark that it had itself.
- **Fix.** In a folder that joined in format 1, an unsalted stamp under any other mark is [in doubt](../keys-in-doubt.md). It is no proof, since every device with that key made the same stamps then.
- **Test.** `TestCopyOfFormat1PostsNoRetryOfASendFromFormat3Twice` fails without it.
- **Cost.** The retry gets `ErrKeyReused`, which names the message, in place of the ID. So does a second device for a send whose key and text are those of the first device's from that time.
