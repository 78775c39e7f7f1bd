# Visitors were never told of a trimmed message under the keepers' floor

- **Found by** `skein-lab fuzz --brief`, seed 57004643, soon after 027ec258.
- **How it showed** (simulated). Eight phones went without a confirmed message, and reported nothing.
- **Cause.** A wiped phone wrote at height 1, and the only holder trimmed that before any keeper had it. Keepers passed it, but named such a head only if it was a hole, and nothing under their floor is.
- **Fix.** A keeper lists every trimmed head that it passes.
- **Test.** Seen to fail before: `TestClientsAreToldOfATrimmedHeadUnderTheKeepersFloor`.
- **Cost.** Members that keep everything report it missing, as they do on links.
