# A damaged former keeper never handed an owned channel on

- **Found by** a model acting as tester (`cases/fleet_operations/damaged_former_keeper_hands_owned_channel_on.py`).
- **How it showed** (real). A keeper with the only copy of a message died with a few bad bytes in an earlier record. It was replaced and came back. The fleet never got the message, and the keeper never deleted the channel.
- **Cause.** It offered no IDs while its log was being mended. But a keeper that is off the list gets no link in an owned channel, so nothing could mend it.
- **Fix.** It offers the IDs of damaged records like any others, and also those of the bundles that worse damage has set aside. If its successors have those, they want nothing and it deletes the channel. If they want one that it cannot read, no walk is clean, and it keeps the channel.
- **Test.** `TestADamagedFormerKeeperHandsOnAnOwnedChannel` fails without the fix, for damage in a body and over a whole record.
- **Left.** It still offers nothing if over 65,536 IDs are set aside.
