# The last leaver deleted its copy, though the introducer named a newcomer

- **Found by** a model that scripted a limit in the manual of bd7c819.
- **How it showed** (simulated). A newcomer joined while both members were off, and went to sleep. They came back and left, and it never got their confirmed message. It took no fault.
- **Cause.** A leaver went by its roll, which takes a link. The mesh drops the silent members of a roster.
- **Fix.** A leaver with no heir also waits for the members that it has only heard of, and for those in each introducer's last roster.
- **Not chosen.** To put them on the roll. An heir would then wait for a member that may never come, in each confirmation and recovery.
- **Test.** `TestTheLastLeaverKeepsItsCopyForANewcomerThatOnlyTheIntroducerNames`, seen to fail before.
- **A second fix.** A model acting as tester showed on real nodes that a leaver which had slept, or just started, had no roster yet. It now asks for one, and waits for 5 s awake at most: `TestALeaverThatHasSleptAsksTheIntroducerBeforeItDeletesTheLastCopy`, and case `leaving/sleeping_leaver_asks_introducer`.
- **Cost.** A last leaver that is asleep keeps its copy until it wakes. Such a newcomer that never returns keeps the last copy in `Leaving`, as any vanished member does.
- **What is left.** An introducer forgets after 65 minutes, and a roster names eight. See [the limits](../limits-that-were-bugs.md).
