# Through nginx, a failed backup passed for a whole one

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** After SIGTERM during a backup, `curl -f` exited 0 with 1.8 of 75 MB (real).
- **Cause.** nginx speaks HTTP/1.0 to the node by default. There a body of unknown length ends by closing, so a cut looks like the end.
- **Fix.** A backup is refused below HTTP/1.1, and the error names nginx's setting. A `Content-Length` would do too, but some files' sizes are known only when their turn comes.
- **Test.** `TestBackupIsRefusedToAClientThatCannotSeeItCutShort`.
- **Cost.** Such a proxy needs one more line of configuration.
