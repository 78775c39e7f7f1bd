# More small faults of the clients

**Found by** models: testers, and one that [went through the calls](../what-proves-a-members-success.md). Each test failed before its fix. None changes a format.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `Redact` by a woken, demoted moderator succeeded, and erased only its own copy | The wait for others ends when records turn void, or the channel ends | Each call looks at its signer again after the wait | `TestACallFailsIfItsModeratorHearsOfADemotionMeanwhile` |
| A call that a leave overtook gave 500 | The engine's error was passed on | `Node.request` translates it for all calls | `TestCallsThatALeaveOvertakesFailWithErrLeft` |
| `Node.OpenPush` gave a text that the node had erased | It read no verdict | It does | `TestAPushThatComesAfterItsRedactionHasNoText` |
| Pasted lines ran as commands | The editor did not say what was pasted | A paste of several lines is text. One line is still a command, or a pasted `/fleet PASS` would be posted. | `TestPastedLinesAreNoCommands` |
| `/purge ed` took a name for a key, and `/remove` a bystander's exact line for the spam | Any prefix and any whole line won | Six digits are needed. A whole line beats only its author's others. | `TestCommandsSpareABystander` |
| `mobile` could not list banned keys | It was left out | `Channel.Banned` | `TestModeration` |
| `SetProxy` refused `socks5h://` | It was not listed | It is | `TestEachSchemeThatTheEnvironmentMayNameIsTaken` |
| A welcome with a weak key spoiled a session's handshake | The Noise library does not roll back | The key is tried first, at one more X25519 for each session | `TestAWelcomeWithAWeakKeyDoesNotSpoilTheHandshake` |
| The page gave up on a ban after 10 s, which may take 25 s | One limit for all requests | A dialog waits 45 s | `TestADialogOutwaitsASlowCall` |
| `skein backup -` and `mobile`'s `Backup` succeeded before the file, or its name, was on disk (by reading) | No sync | Both sync | None: these files are outside the disk that tests can fail |
