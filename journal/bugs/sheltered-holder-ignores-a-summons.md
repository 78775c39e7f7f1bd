# A message was reported missing while its holder stayed out of a jam

- **Found by** a drawn seed, `skein-lab fuzz --seed 5803003 --size 4 --keepers`, at 1af8aa67 and 53043b5a. Unrelated changes of timing hide it at aa13b6f9 and later.
- **How it showed** (simulated). Two phones reported 22 messages missing while their author was awake and calling its keepers.
- **Cause.** A member that is stuck in a jam leaves the mesh for up to a minute, whatever it is needed for. This one held the messages that the keepers waited for, so its own catch-up could never end.
  It was summoned for about 55 s, and a search gives up after 27 s.
- **Fix.** The member returns to the mesh if it is summoned while its visit gets nowhere. The three runs of `TestAJamEndsWithItsLoadInAChannelWithKeepers` logged 72, 66 and 67 s without that, and 76, 62 and 67 s with it.
- **Left open.** In a busy channel a visit does not count as stuck while two keepers answer, so a summons can still wait there.
- **Test.** None fails without the fix today. The seed failed with early confirmation added, and passed once only this fix was applied too. None of 24 seeds of that size shows it on the later code.
