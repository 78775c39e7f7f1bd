# A failed read of a hint counts as no hint (open)

- **Found by** a model, by reading. A start takes any error in reading three small files for their absence, and later writes them anew.

| File | What follows | Promise |
| --- | --- | --- |
| `ID.heads` | If nothing else shows that the log has lost a message that the app has read, no recovery begins, and the note is overwritten. | Broken: an answer can precede its question. `TestStartThatCannotReadTheHeads` is the expected failure (simulated). |
| `ID.neighbours` | The member dials only whom the invite, the roll and the introducers name, and may publish without waiting a second for a carrier. | None, from reading. It may stay alone for longer, but `Sync` needs a neighbour's answer. |
| `port` | The node takes another port, as it does when the last one is in use. | None, from reading. Members that know only the old address must wait until it dials them, or an introducer names it. |

The first needs damage to the log and a failed read at the same start. We built no fix, for lack of time.

| Thought through | Against it |
| --- | --- |
| Set the channel aside until the note can be read | One bad sector in a hint would keep the channel shut. |
| Recover as for a cut log | That waits 5 s, and not for the heads. It must also keep the note until it has been read. |
