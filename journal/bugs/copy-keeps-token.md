# `skein backup` saved another device over the last good backup

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A plain copy became a new device, took its stopped original's port, and answered for it (real).
- **Cause.** The copy kept the API's token, so it passed the challenge. A start also did not sync that file, so a power cut after a copy could change the token.
- **Fix.** `NewDevice` deletes the token, and a start syncs it. A second tester showed that earlier copies keep theirs, so the command also compares the node's device with the folder's.
- **Tests.** `TestATokenOutlastsAPowerCutButNotANewDevice`, `TestBackupRefusesAnotherDeviceWithTheSameToken`; case `devices/backup_restores_to_its_own_device`.
- **Cost.** Clients must read the token again after `new-device`.
