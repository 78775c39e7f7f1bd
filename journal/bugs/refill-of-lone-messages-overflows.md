# A refill of lone messages pushed newer messages out

- **Found by** a model acting as tester, at e7efe676, while it looked for the cause of one failure of `gaps/neighbours_refill_keeps_newest_messages`.
- **How it showed** (simulated). Dan kept 1 MiB, and had given up 460 messages that one author had written ten minutes apart, 2 MB in all. He refilled all of them, and trimmed the channel's newest lines.
- **Cause.** A borrowed cut names only its latest 256 bursts exactly. The cites of any earlier lone message are followed, in case a copied folder has forked its chain. A run of up to 256 messages was so parked,
  and then logged at once. The check for room counts only what is logged.
- **Fix.** Under a byte limit, such a stretch ends like any other if each cite that it lacks becomes a gap. A fork's messages are then still reported, and refilled while there is room.
- **Test.** Seen to fail before: `TestARefillOfLoneMessagesPushesNoNewerMessageOut`.
- **Not shown** to be the cause of the real failure. See [the check](../check-of-gaps-and-leavers.md).
