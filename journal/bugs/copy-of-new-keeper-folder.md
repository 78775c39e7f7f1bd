# A copy of a keeper's new folder counted as whole

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Two folders were lost, and one was put back from a copy made before its first run. Nothing was stuck, and a Sync lacked a kept message (real, 3 of 3).
- **Cause.** `keeper init` stored no time of birth, so the first start skipped the check for a copy.
- **Fix.** It stores one.
- **Tests.** `TestACopyOfAKeepersNewFolderIsNotWhole` fails without the fix. `keepers/copy_of_new_folder_is_not_ready` passes (real).
- **Cost.** A new fleet whose folders were copied into place needs `accept-loss` once.
