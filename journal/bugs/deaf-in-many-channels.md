# A node in many channels stayed silent for minutes after an outage

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Two members of 500 channels sent nothing in the minute after their network came back (real).
- **Cause.** Each channel paused for 0.4 s times the number of channels, as if they took turns. But all lose their links at the same moment.
- **Fix.** Each draws its turn, at most 30 s ahead. Turns lie on one grid, so channels that share a turn share its tries.
- **Tests.** `TestManyChannelsMeetSoonAfterAnOutageOfAnyLength`; case `connectivity/many_channels_meet_after_outage`: 0.5 s.
- **Cost.** Out of coverage, each channel tries at least every 30 s. Tries to the same address are still merged.
