# Which of the old suspects are real?

Models that tested bd7c819 left these as leads.

| Suspect | Outcome |
| --- | --- |
| A power cut in an upgrade's first start reported a cut log | Not reproduced. `TestAPowerCutInAnUpgradesFirstStartCutsNoLog` cuts a simulated disk at each sync of a first start that also sends, for five old folders. None loses an entry or begins a recovery. By the code, a torn end of the log does give that report while the folder has no synced note of its heads. It cannot be told from damage there. |
| `token` is not synced | [Real, and fixed](bugs/copy-keeps-token.md). |
| A false gap after an upgrade from format 1 | [Real, and fixed](bugs/upgrade-reports-cited-message.md). |
| One start found a ban, and the next did not | [A real loss would look so, and is fixed](bugs/failed-sync-hides-later-records.md). |
| `Node.OpenPush` applies no redaction | [Real, and fixed](bugs/more-small-faults-of-clients.md). |
| A journal zone that is replaced by an older copy goes unnoticed | True by the code, and not run. A commit syncs only its zone. If a power cut takes all else and the zone is then put back, the folder is byte for byte one that an earlier cut leaves. No start can tell those apart. Only a second sync in each commit could, at the price that [the journal](one-sync-a-commit.md) is there to save. |

## Pushes to the operator's own topic

A member may name any topic at the gateway, and keepers post ciphertext there. At ntfy a topic has no owner, and needs no making, so a device's and the operator's differ only in name. These were argued, and none was built.

| Test of an endpoint | Why not |
| --- | --- |
| Its topic begins with `up` | The released manual names no such rule, so apps with other names would lose all pushes. |
| It has `up=1` | The member writes that. |
| The device proves that it reads the topic | The challenge is itself a post there, and released apps would not answer. |
| Anybody may read the topic | Devices may have logins, and the operator's topics none. |

Only the operator knows, and says so by the token's rights. The first test was [built later](bugs/member-posts-to-the-operators-topic.md), once a released manual had named that rule.
