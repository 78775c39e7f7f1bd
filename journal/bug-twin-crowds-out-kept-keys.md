# A second device's messages crowd out the keys that a leaver keeps (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** A phone sends one message, and a laptop with the same key then 32,000. The phone leaves, joins again from now and retries. The text is posted twice, in 3 of 3 runs. With 12,000 it is not.
- **Cause,** from the code. `KeepKeys` stops reading tables once it has enough rows, and counts the other device's rows among them. Only its later loop tells them apart.
- **State.** No fix has been tried.
- **Test.** The case `twin_crowds_out_kept_keys`, which is expected to fail. Its control passes.
