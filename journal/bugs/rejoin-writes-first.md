# After leaving and joining again, a message preceded its author's earlier ones, and a retry posted twice

- **Found by** models acting as testers, at c127f9f.
- **How it showed.** With no fault, a follow-up got height 1 and stood before its question of height 302, unmarked. A repeated key gave a second message (real).
- **Cause.** Leaving deleted all that the folder knew, so a second join was a first one: a new first mark, and no memory of what it had sent or read.
- **Fix.** Leaving keeps a small file, named by a hash, with the folder's stamp identity and the heads of its log. A join that finds it recovers until those heads are back.
  The heads, and not only the last message sent, since what the app has read binds it too. Backups hold the file. If it cannot be written, leaving fails and keeps the channel; on a full disk it is written after the deletion.
  Drawn seeds 20452 and 20574 showed that the disk may still be full then. So the renamed settings stay until the file is written, and stand in for it, without the heads.
- **How the wait ends by itself.**
  - A head that had expired here is only cited, as it would have been had the member stayed.
  - A member from now fetches the head, as proof that it can be cited, and counts it as before its start.
  - A head that others have trimmed is given up after the usual search.
  - The last member to leave remembers that history ended with it, and says so in searches. Both then drop their wait, and store no waiver.
  - After `Discard`, unconfirmed messages are not waited for. What they cite is.
- **Rejected.** Ending the wait whenever a head is missing, since a holder that is away for a minute would then cause a wrong order. Giving up the heads of a channel that all had left, since heights begin again and every new message under the old top would be marked late.
  Writing no file for an empty log, since an older backup of the folder would then have other stamps than the folder.
- **Tests.** `TestMemberThatJoinsAgainWritesAfterAllThatItSentOrRead`, `TestKeysOutlastLeaving`, `TestMemberThatJoinsAgainFromNowFollowsItsOldMessageWithoutGettingIt` and `TestLeaveKeepsTheChannelUnlessItCanNoteWhatWasSent` fail without it.
  `TestWaitOfAMemberThatJoinsAgainEndsIfNobodyKeepsItsHistory` guards the ends. Drawn seeds check the first message after a rejoin, and retry old keys: with the file ignored, 6 of 300 fail (simulated).
  Cases `rejoining/follow_up_comes_after_earlier_question`, `rejoining/reply_comes_after_what_it_had_read`, `retries/key_outlasts_rejoin`.
- **Cost.** One small file for each channel that was left, which shows some IDs and no text. Sends are refused until the member has caught up to where it left. On a disk that stays full, the channel's secret stays until the next start or join.
