# A packer that had restarted sent most followers to other mirrors, and back

**Who found it.** The figures of the last release showed it, and a developer, which was a model, traced it in the simulator.

**How it showed.** On some seeds of `peak-asleep.toml` the worst second had a p99 of 1.4 to 1.6 s. That second followed the packer's return, and not its death. In it, about 500 followers were admitted anew, where a usual second has 30.

**Cause.** Each mirror turned to the packer as soon as that had answered it, and passed on the packer's guide. That guide could name only the mirrors that had reported so far. The followers of the others moved, and moved again as the guide grew.
The second seat was also named again at once, and took followers while it still fed all the mirrors.

**Fix.** A packer draws the mirrors only once its roster is 3 s old. A guide with eight mirrors or more names no seat, so it stays the same when a seat dies or returns.

**Tests.** `TestAPackerThatHasJustStartedDoesNotDrawTheMirrors` and `TestTheGuideSparesMoreSeatsTheMoreMirrorsThereAre`.
