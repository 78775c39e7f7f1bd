# A folder without its key became another author

- **Found by** two models acting as testers, at c127f9f.
- **How it showed.** A backup that was cut between two files unpacks without complaint. It ran with a new key and 3 of 6 channels. A `key` that was a link to an absent volume was overwritten (both real).
- **Cause.** "No such file" was taken for "a new folder".
- **Fix.** A folder that has a channel's files, or a dangling link named `key`, is refused, and the error names the file. The app may supply the key, unless the settings say that the folder is a backup:
  the key is a backup's last file, so its absence proves that more is absent. A backup now begins with a channel's settings, so every cut leaves that mark.
- **A wrong guess.** We first counted a bare `log/` as a channel too. The lab preloads logs before a key exists, and a log without settings is no channel, so the order of the backup changed instead.
  A backup of format 3 or earlier that is cut within its first log therefore still opens, as a node in no channel.
- **Tests.** `TestFolderThatHasLostItsKeyDrawsNoNewOne`, `TestLinkToAKeyThatIsOutOfReachStays`, `TestBackupThatIsCutBetweenTwoFilesDoesNotOpen`; cases `api/unreachable_key_is_not_replaced` and `backups/partial_archive_is_refused`.
- **Cost.** A folder that has lost its key for good no longer starts by itself.

## It still took any key that the app gave

- **Found by** a model acting as tester, by reading the fix above.
- **How it showed.** With `key` gone, another node's `--key-file` opened the folder and was stored. The channels went on under a new author, whose stamps match none of the old messages.
- **Cause.** Nothing but `key` said whose the folder is.
- **Fix.** Each channel's settings name the public key, and a key that differs is `ErrWrongKey` before anything is written.
- **Test.** `TestFolderThatHasLostItsKeyTakesNoOther`.
- **Cost.** The first start after an upgrade writes each channel's settings once. A folder that lost its key before that start has nothing to compare with.
