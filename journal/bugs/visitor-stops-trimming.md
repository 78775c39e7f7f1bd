# Retention stopped on a visitor

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A phone sent four messages at once while offline. With a limit of 8 s, those and all later ones could be read after 60 s (real, 6 of 6 runs).
- **Cause.** It had packed them, and may not trim its own bundle before a neighbour has given a receipt for its heads.
- **Fix.** That receipt is a [need](../needs-of-a-visitor.md). The first fix failed for cold starts, which found the debt only after a second and were asleep by then. So the settings now say that one is open.
- **Tests.** `TestAClientTrimsWhatItHasPacked` fails without the fix, warm and cold. `retention/phone_without_links_trims` passes (real).
- **Cost.** One linked wake, and two writes of the settings for each spell of packing in a channel with keepers.
