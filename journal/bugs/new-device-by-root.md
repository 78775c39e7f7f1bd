# `sudo skein new-device` locked the service out

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The command succeeded, and the next start set each channel aside (real).
- **Cause.** It replaced the settings by files that only root can read.
- **Fix.** Root is refused if another user owns the folder's key.
- **Tests.** `TestRootCannotMakeAnotherUsersFolderANewDevice`; case `devices/new_device_by_root_leaves_folder_usable`.
- **Cost.** None.
