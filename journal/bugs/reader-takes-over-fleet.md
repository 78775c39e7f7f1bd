# A reader replaced an owned channel's fleet with her own

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** She gave her node her fleet's key, joined, and attached that fleet, whose key was lower. Members moved to it, and after her ban still left their messages there, where her invite decrypted them (real).
- **Cause.** A fleet needed only some role, which her Join gave it. Nothing checked again afterwards.
- **Fix.** A fleet needs a moderator's Grant that differs from a member's, and each change of the records reviews that. See [Who chooses a fleet](../who-chooses-a-fleet.md).
- **Tests.** `TestAMembersKeyIsNoFleet` fails without the fix. `keepers/reader_cannot_take_over_fleet` passes (real).
- **Cost.** A Grant is 20 bytes longer. Members that run bd7c819 can still be drawn to such a fleet.
