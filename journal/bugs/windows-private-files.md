# On Windows other users could read the key and the token

- **Found by** a model acting as tester, at c127f9f, by reading.
- **How it showed.** Under Wine, a new folder and its key let everyone read.
- **Cause.** Windows ignores modes, and a file inherits its folder's access list.
- **Fix.** New folders, files, tokens and backups are created with a protected list: the user, the system and the administrators. Changing the list of an existing folder was rejected, since the folder may turn out to be somebody's documents.
- **Test.** `TestNewFilesAndFoldersAreClosedToOtherUsers`. Under Wine 8 its check failed before and passes now, though Wine cannot remove the test's folder. It was not run on Windows.
- **Cost.** Files from earlier versions keep their lists: see the changelog.
