# A leaver that only woke to sync never handed over

- **Found by** a model acting as tester, after the fixes for visits. bd7c819 has it too.
- **How it showed.** A phone wrote a last message and left while asleep. After 20 wakes with a successful `Node.Sync`, the message was still in its outbox (real, 2 of 2 runs).
- **Cause.** That call waited only for the channels that the app is in.
- **Fix.** It gives each channel that is being left one try of a [need](../needs-of-a-visitor.md), with keepers or without. A leaver that gets nowhere backs off.
- **Tests.** `TestALeaverThatOnlySyncsHandsOver` fails if the wait is left out. `leaving/brief_wakes_hand_history_over` passes (real).
- **Cost.** Up to 4 s in such a call.
