# A member that came back was not announced, and a retry posted twice

- **Found by** a model, from the code, while it worked on [a related bug](restore-skips-returned-original.md). It was shown in the simulator.
- **How it showed.** A phone replaced a laptop and was backed up. The laptop came back, and was never online together with the third member. That one linked to the phone afterwards, and still had the laptop as replaced.
  So the phone's backup did not wait for the laptop, the only holder of its last message.
- **Cause.** A folder that has been backed up tells each member of every newcomer. A name that went from replaced or left back to staying did not count as one.
- **Fix.** It counts.
- **Test.** `TestBackupHearsOfAReplacedMemberThatCameBack` fails without it.
- **Cost.** One roll for each member, when a member comes back.
