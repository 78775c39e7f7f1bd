# A replaced keeper kept an owned channel for good

- **Found by** a model acting as tester, at aa13b6f9 (`cases/fleet_operations/replaced_keeper_hands_owned_channel_on.py`).
- **How it showed** (real). A dead keeper was replaced and came back. It let go of an open channel in 1 s, and still had an owned one after 90 s.
- **Cause.** A former keeper leaves over links. In an owned channel a keeper's role is its fleet's only while the list names it, so nobody admitted its links.
- **Fix.** It hands the channel on in calls, which carry the last signed list that named it. It pushes records and wanted bundles, and deletes after clean walks at two keepers. The case now ends 2 s after the return.
- **Rejected,** by argument.
  - Admitting its links would give a machine that the operator has removed every new message and record, for as long as it cared to stay.
  - A link that passes only some kinds of frame needs a rule in every part that sends, and in each future one.
  - Taking the channel's link secret as proof would let any banned member store messages.
  - Having the present keepers remember former keys fails for a keeper that was added later.
  - Deleting without handing on loses the last copy of a hole, or of a ban.
- **Tests.** `TestAReplacedKeeperHandsOnAnOwnedChannel` gives it the only copy of 300 messages and a ban, and checks that it never gets a newer message. It failed before. `TestOnlyAFormerKeeperMayHandOn` tries a stranger with the old list, and with a list of its own.
- **Cost.** A former keeper can store correctly signed messages within the quota, and learn whether a keeper has an ID that it names. One with a damaged log never deletes the channel, since it cannot show that it has handed on all. Keepers of aa13b6f9 do not know the call, so it waits until two are upgraded.
