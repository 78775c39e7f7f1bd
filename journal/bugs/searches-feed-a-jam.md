# Searches for late bundles kept a jammed channel jammed

- **Found by** `TestChannelRecoversFromQueuesThatItsMembersShare`, when unrelated changes moved its seed past 30 s.
- **How it showed.** Sixty members behind six shared queues took 14 to 31 s to recover over nine seeds, 21 on average. c127f9f took 11 to 27 s over twelve, 15.5 on average (simulated).
- **Cause.** Of 11,000 packets a second, 1,500 began with a message's bytes, and up to 2,400 with a search for a bundle that was only late. c127f9f put searches off while history arrived. That rule had been deleted, since it delayed a missing report by up to a minute.
- **Fix.** While most of a member's round trips are 100 ms over their least, a new gap waits up to 10 s before its first search. Twenty seeds then took 11 to 32 s, 17.7 on average, and the first nine 16.3.
  For the tail, a small frame on such a link also waits half of that queueing for others to share its packet. With both, the twenty took 9 to 23 s, 13.9 on average. That alone gave 12 to 24 s over nine.
- **What failed.** Fifteen other unreleased changes were switched off singly, and none mattered beyond the noise of six seeds. A large bundle can stay with its carrier alone for 14 s, but serving it to two askers at a time gained little. Planning stripes more rarely in a jam gained nothing.
- **Test.** That story, unchanged.
- **Cost.** In a jam, a missing message is reported up to 10 s later, and requests and receipts take longer.
