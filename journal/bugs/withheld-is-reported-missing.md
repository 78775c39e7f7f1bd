# Members reported messages missing that keepers withheld

- **Found by** seeds 428 and 701337 of `--attached`, after [the fix that caused it](stuck-keeper-serves-banned.md).
- **How it showed** (simulated). Keepers were stuck, in seed 428 by a false alarm. Members of an owned channel reported kept messages missing, and got them after `accept-loss`. A scripted test shows the same beside one keeper whose siblings are down.
- **Cause.** A keeper that may lack a ban makes no links to phones. A search goes over links, so it took that absence for a "no".
- **Fix.** Halfway through a search in an owned channel, the member asks the keepers which of its IDs they withhold. A "yes" counts as a holder's claim for 27 s. After 10 minutes of those, the ID is reported, like one whose holder is out of reach. [The options](../withheld-messages.md).
- **Tests.** `TestWhatAKeeperWithholdsIsNotMissing` and both seeds fail without the fix. Three tests beside it bound the wait.
- **Cost.** A new call, which a keeper of bd7c819 refuses: that one withholds nothing. A search in an owned channel that finds nobody makes about four to each keeper. A banned member can learn, from a keeper that lacks its ban, whether that holds an ID that the member knows already.
- **Left.** A phone of bd7c819 does not ask, and so still reports such a message until it comes.
