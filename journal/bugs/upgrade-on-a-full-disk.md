# The old release opened a folder that was upgraded on a full disk

- **Found by** a model acting as tester, on real nodes (`cases/upgrade/format3_upgrade_outlasts_full_disk.py`). c127f9f has it too.
- **How it showed.** The new version started on a full disk, got room, and saved 10 messages. The old binary then opened the folder, and its `Join` shelved the outbox. The other member got 0 of 10.
- **Cause.** Only the format of the file `key` makes an old version refuse a folder. A failure to renew it was ignored until the next start.
- **Fix.** `store/disk/gate` lets no byte be written until the key is renewed, and each write tries that first. A backup always holds a renewed key.
- **Not built.** Renewing before the first send is too late: marks are written in place, need no room, and already make the old version set the channel aside. Renewing `key` in place needs no room either, but risks the one file that nobody can give back.
- **Test.** `TestFolderThatIsUpgradedOnAFullDiskHasItsKeyRenewedFirst`, which fails without the gate. The case gives 10 of 10.
- **Cost.** Such a node notes no confirmation until it has room for one small file. The renewal may then sync once between packets.
