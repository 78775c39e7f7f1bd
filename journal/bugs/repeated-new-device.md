# Nine calls of `new-device` forgot the folder's keys

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A retry then posted twice (real).
- **Cause.** Each call took one of the eight places for earlier devices.
- **Fix.** A device under which the channel was never opened takes none.
- **Tests.** `TestRepeatsOfNewDeviceAreOneCopy`; case `devices/repeated_new_device_keeps_keys`.
- **Cost.** None.
