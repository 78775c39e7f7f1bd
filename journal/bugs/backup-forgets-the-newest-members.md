# A backup did not know a member that its node had just met

**Found by** a tester.

**What happened.** With the keepers down, Bob joined, and Ann was backed up at once. She then sent a message that only Bob got, and was restored. She did not wait for Bob, so her next message came before that one, with no mark.

**The cause.** In a channel with keepers, new members reach the settings only after 10 s. A small note bridges that time, and backups left it out.

**The fix.** A backup has the note.

**Tests.** `TestACopyKnowsTheNewestMembers`, and `cases/backups/backup_knows_member_met_just_before.py`.
