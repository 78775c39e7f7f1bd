# With a tunnel open, some packets took the way that was shut

- **Found by** a model acting as tester, at 00d65edb (`cases/tunnels/campus_channel_goes_on.py`).
- **How it showed** (real). Two members behind one firewall, with public addresses, opened tunnels for another channel. After 50 s of quiet their own was dead for the 100 s watched. And a relayed member whose firewall began to drop outgoing UDP got nothing for 63-105 s after its tunnel opened, against 1 s at bd7c819 (`tunnels/carries_relayed_packets`).
- **Cause.** A public address went by tunnel alone once it had been silent for 40 s. And each relayed packet that came in over UDP sent all for the introducer that way for 40 s.
- **Fix.** A hello tries both ways, and so does all for a member that has answered over UDP within the hour. A relayed packet proves nothing.
- **Test.** Seen to fail before: `TestWhichPacketsOnlyTheTunnelCarries`.
- **Cost,** by the code. A node in a tunnel also sends its hellos over UDP.
