# One device ended another's pushes

- **Found by** a model acting as tester, at bd7c819 (`cases/subscriptions/two_devices_are_both_pushed.py`, `cases/subscriptions/new_device_keeps_originals_pushes.py`).
- **How it showed** (real). A tablet's subscription, visit or `Leave` silenced the phone with the same key.
- **Cause.** The table went by key, and a new device kept the copied subscription.
- **Fix.** Each device has its own row, up to 16 for a key: see [push-devices.md](../push-devices.md). `NewDevice` drops the copied subscription.
- **Test.** `TestEachDeviceOfAKeyHasItsOwnPushes`, seen to fail.
- **Cost.** 18 bytes more in a row, and 8 to 16 in a subscriber's look. Phones and keepers of bd7c819 still go by key.
