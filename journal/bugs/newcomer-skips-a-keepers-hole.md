# A newcomer took a keeper's hole for history

- **Found by** seed 700847 of `fuzz --attached`, on a draft that only shifted the timing of sessions.
- **How it showed** (simulated). A member that joined from now went without two messages that none of its first neighbours had, and reported no gap. In a scripted test it never got a message that was written a minute after its join.
- **Cause.** A cut for a newcomer names the given-up IDs above its source's log, so that the newcomer does not wait for them. A keeper named its holes too. But it has never had those, and does not know when they were written.
- **Fix.** A keeper leaves its holes out. The newcomer then waits for one like any other member.
- **Test.** `TestAKeepersHoleIsNoPartOfANewcomersStart` fails without the fix. The seed passes with it, on that draft.
- **Left,** by reading. A phone with only an age limit that has given up a head with no cut still names it, whenever that was.
