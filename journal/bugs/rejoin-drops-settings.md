# Joining again dropped retention limits and a pause, or brought retired introducers back

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** After the documented remedy for a set-aside channel, its age limit was gone. After a join with the first invite, 0 of 3 new introducers were left, for good (real).
- **Cause.** A join started from empty settings unless the channel was open, and always put the invite's introducers first.
- **Fix.** A join starts from the stored settings, and fails if they cannot be read just now. Once the introducers have been replaced, an invite's are tried until the next restart or replacement, but are neither stored nor passed on.
  They cannot just be ignored: a member that has missed a replacement gets back in by a fresh invite.
- **Tests.** `TestChannelThatWasSetAsideKeepsItsSettings`, `TestOldInviteBringsNoRetiredIntroducerBack`; cases `rejoining/set_aside_channel_keeps_its_limits` and `rejoining/old_invite_keeps_new_introducers`.
- **Cost.** Such a member registers with dead introducers too, for that run.
