# An introducer in the office kept a phone out of all tunnels

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Its kept channel got and sent nothing in 135 s, and the way said `udp` (real).
- **Cause.** Any server's answer showed that UDP worked.
- **Fix.** Each channel's own servers must answer. See [A way for each channel](../a-way-for-each-channel.md).
- **Tests.** `TestAnIntroducerInTheOfficePreventsNoTunnel` fails without the fix. `tunnels/taken_despite_office_introducer` passes (real).
- **Cost.** A channel whose servers are down or overloaded causes searches, at pauses that grow from 5 s to 2 minutes.
