# A failed read of a hint counted as no hint

- **Found by** a model, by reading. A start took any error in reading three small files for their absence, and later wrote them anew.

| File | What follows | Promise |
| --- | --- | --- |
| `ID.heads` | If nothing else shows that the log has lost a message that the app has read, no recovery begins, and the note is overwritten. | Broken: an answer can precede its question. |
| `ID.neighbours` | The member dials only whom the invite, the roll and the introducers name, and may publish without waiting a second for a carrier. | None, from reading. It may stay alone for longer, but `Sync` needs a neighbour's answer. |
| `port` | The node takes another port, as it does when the last one is in use. | None, from reading. Members that know only the old address must wait until it dials them, or an introducer names it. |

The first needs damage to the log and a failed read at the same start. Only that one is fixed.

- **Fix.** The note has a second file, which is read if the first cannot be. If neither can, the member compares with every member that it knows, since any may hold what it had read.
- **Tests.** `TestStartThatCannotReadTheHeads` and `TestOnlyTwoUnreadableNotesOfTheHeadsStartARecovery`, which fail without the fix.
- **Cost.** One more small write for each commit, which is not synced, and one more file for each channel.
- **Left.** After a power loss the second file can be older. So that, a bad sector in the first, and damage to the log's last records together can still let an answer pass its question.

| Thought through | Against it |
| --- | --- |
| Set the channel aside until the note can be read | One bad sector in a hint would keep the channel shut. |
| Compare with every member whenever the first file fails | One bad sector would refuse sends while any member is away. |
| Recover as for a cut log | That waits 5 s, and not for the heads. It must also keep the note until it has been read. |
