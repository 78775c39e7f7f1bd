# A join that could not read a channel's settings replaced them, and a retry posted twice

- **Found by** drawn seed 13100025, which a model ran while it worked on another fix (simulated).
- **How it showed.** An older copy started on a failing disk, and its app joined the channel that was set aside. The message of a key came back, and its retry was a new message.
- **Cause.** `Join` took any failed read of the settings for settings that were gone, and wrote fresh ones over them: a new mark and salt, and no roll or recovery.
- **Fix.** Only settings that are absent or destroyed are replaced. After any other error the join fails, and can be repeated.
- **Tests.** `TestJoinThatCannotReadTheSettingsKeepsTheFoldersStamps` fails without it.
- **Cost.** None.
