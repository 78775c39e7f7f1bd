# A read error on a small file passed for its absence

- **Found by** a model reading the code, at c127f9f.
- **How it would show.** An error on `ID.sent` meant "never sent", so a loss started no recovery. An error on the settings gave a backup that did not know itself for one.
- **Fix.** Only a file that is absent shows that nothing was sent. A backup fails unless the error is a fact about the file's content. Leaving a channel that is set aside fails likewise, since the settings hold its identity.
  The list of neighbours may still be lost so, since the roll in the settings says who the members are.
  A drawn seed found the like in a retry, which called a message that it could not read "on its way to the disk". It now returns the disk's error.
- **Tests.** `TestRetryThatCannotReadItsMessageReportsTheDisk`, `TestUnreadableNoteIsNotTakenForNeverSent`, `TestBackupFailsWhileTheSettingsCannotBeRead`.
- **Cost.** A backup or a `Discard` must be repeated after such an error.
