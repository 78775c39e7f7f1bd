# A strained member that kept unlinking never searched

- **Found by** drawn seed 60048 with `--keepers --tunnels`, after an unrelated change of timing. All figures are simulated.
- **How it showed.** A phone that was awake all the time ended a run of ten minutes with 25 bundles parked behind one message, and reported nothing missing.
- **Cause.** The feed did not bring that message. The phone was stuck in a channel of 38, so it counted as strained, and a strained member searches for nothing during its keepers' turn of a minute.
  It gave up its links, was summoned back for another member's search, and gave them up again, about every 20 s. Each unlinking began the keepers' turn again.
- **Fix.** A gap that is over a minute old is searched for, however often the member unlinks. The seed then settled after 144 s. The turns have been deleted since.
- **Test.** The seed is among those of `TestDrawnSeedsWithTunnels`, where it was seen to fail. That shows the fault only at one timing.
