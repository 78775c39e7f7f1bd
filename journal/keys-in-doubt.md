# A key is used, unused, or in doubt

Seven bugs of idempotency keys had one cause. Where a folder had no trace of a key it answered "unused", and posted a retry twice. Two fixes answered "used" on a likeness, and lost another device's send.

**The rule.** An earlier ID is returned only on proof. A likeness without proof refuses the send with `ErrKeyReused`, which names the message. And a folder keeps its proofs for as long as it can.

| The folder | Its proof |
| --- | --- |
| Has run all along | Its table of keys |
| Has left and joined again | The [keys that it kept](bug-keys-not-known-again.md), or else the stamp |
| Is a copy from after the join | The stamp, under its own salt |
| Is a copy from [before the join](bug-backup-before-join.md), or [joined in format 1](bug-format1-devices-share-keys.md) and trims | None. A second device would look the same, so the key is in doubt. |

**What ends a doubt.** A folder is put back only between two runs. So a mark under which its key writes during a run is another device's, and messages under it are not its own.

That holds for a [copy with the same stamps](bug-branched-copy-shares-keys.md) too, from the first such message on.

**Clocks.** That goes by a message's date. A wrong clock can turn a refusal into a second post, and never into a lost send. A rule that returned an ID on a date lost sends, and was taken out.

**What no rule can do** is to refuse a retry of which the folder has no trace at all: [after `GiveUp`](bug-retry-after-give-up.md), or [from a plain copy that is alone](bug-plain-copy-retries-alone.md).
