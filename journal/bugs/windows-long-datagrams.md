# A stranger's long datagrams made a Windows node deaf

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Under 100 datagrams of 2,100 bytes a second, a member had 7 of 30 messages after 30 s (under Wine).
- **Cause.** Winsock fails the read of a datagram that does not fit, and two failures in a row paused the reader for 50 ms.
- **Fix.** The buffer holds any datagram, and long ones are dropped.
- **Test.** `TestLongDatagramsDoNotPauseTheReader`, with a stand-in for Winsock. It was not run on Windows.
- **Cost.** 62 KiB for each node.
