# A summary missed a mention after its keepers had restarted

- **Found by** a model that tested [checked counts](../checked-counts.md).
- **How it showed** (simulated). Keepers logged a mention of Bob while he was cut off with Ann, and then 1,100 of her messages. They restarted. His summary lacked the mention, and said that its list was complete.
- **Cause.** A count reads only the start of a long backlog. It finds an earlier message from notes of the heads that have lingered in the log, and those are only in memory. A keeper took no notes for no such heads. The same held before a channel's first client, and after the refill of a lost folder, where a head comes and goes within one commit.
- **Fix.** The notes say from which index on they are whole. For a backlog that begins earlier, the keeper lists the member's mentions in the whole log from its index of tags, and the member strikes out those that it has. Until the index reaches that far the list is called incomplete.
- **Not chosen.** Storing the notes: a refilled keeper would still have none. Working them out from the log: that takes the first citer of every message, so it reads the whole log too, and is a second index.
- **Test.** `TestASummaryListsAnEarlyMentionAfterItsKeepersHaveRestarted` fails without the fix. It now demands the mention itself, also after refills.
- **Cost.** After a start, the first summary of a long backlog has the keeper index that channel's whole log, up to 2 million messages, in the background. Such a summary says `MoreMentions` if the member has over 128 earlier mentions.
- **The same mistake in a busy channel.** The notes hold 256 heads. With over 50 messages in each commit nearly every head is noted, so a partition's was soon dropped. Heads that lasted for up to 1,024 entries now go first, and dropping a longer one ends what the notes cover (`TestBriefHeadsCrowdOutNoLongOne`).
- **Left.** A brief head is dropped without that. It matters if it ends a branch of over 512 messages that the keeper logged just before the backlog. Counting it would call the list incomplete after every long sleep in a large channel.
