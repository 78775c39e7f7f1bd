# A moved folder with a full parking buffer went on refusing keys

- **Found by** a model acting as tester, on real nodes. It came with 59a62a1, which cured a retry that posted twice, and so stays.
- **How it shows.** A member was off while its neighbours trimmed, and its folder was moved. In a busy channel its keyed sends were still refused after 80 s and 110 s. ccc9f58 takes them at once.
- **Cause,** from the code. A copied folder waits until nothing is left to fetch. What overflows the parking buffer is fetched again and again, so that never holds.
- **Fix.** A crowded buffer ends the wait too, once a message is missing, since the member can see no further. A retry from beyond it is a repeat, which readers recognise.
- **Tests.** `TestMovedFolderWithAFullBufferTakesKeysOnceAMessageIsMissing` fails without it (simulated). Case `devices/moved_folder_takes_key_with_full_buffer`.
