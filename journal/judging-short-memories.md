# Judging short memories

**Problem.** Members with retention lost new messages, and members that joined from now got answers without their
questions. No test saw it. No scenario or drawn seed had such a member, the stories stopped checking order once a
member had a floor, and the audit excused everything under the floor that the node itself showed. Each check took the
product's word for what it owed.

**What is needed.** For each pair that never arrives, the judge must know whether it was owed. That turns on three things
that apps do not record: what the first neighbours had, which messages a reported ID stands for, and who held them then.

**Options.** Only the last was built. The others were dropped on paper.

| Option | Why not |
| --- | --- |
| Excuse all under the reported floor or height | It is the product's own claim, and the very fault was a new message under the floor |
| Excuse whatever is reported | A node that gives everything up would pass |
| Ask who holds the message at the end | A member that rightly gave up during a partition would be blamed after it healed, when delivering would break the order |
| Use the 30 s rule of `wrongly_missing` as it is | It excuses a member for 30 s after its own absence, which is when nearly every report is made |
| Work out holders from the apps' records | They do not show what a disk has trimmed |
| The driver records waivers, and the judge applies them | Chosen |

A waiver is a run of message numbers and its grounds: had by the first neighbours, reported while nobody connected held it,
or reported while somebody did. The simulator makes them from the disks and the real bundles' cites. The judge stays a
function of logs, so it still runs across machines, and a rollback sets waivers back with the app.

**Order.** Before a life is replayed, the messages that it waived and never got are marked as passed. One that it gets later is
not marked, so the delivery that overtook it counts as reordered. A silent skip counts as both lost and reordered. The check costs
what it did.

**Trimmed reads** name no messages, only a count. They excuse that many, and only if the app was slow or restarting.

**Real runs** cannot look at disks, so their rules are coarser. A member from now
may go without all that any app had when it found its start. A reported gap covers all that was sent before the message that it names, or before the report if it names a bundle.
It does not cover what a member had that keeps everything and is never hit. A member may lack as many other messages as it had entries trimmed unread.

**Checked** against the naive twin on 150 random histories, half of which waive at random, and on fourteen written cases. The coarse
rules have only written cases.

**Wrong guesses.** The first 400 seeds gave 28 failures, of which 22 were the checker's own.

- Twenty were messages that stayed unconfirmed because every other member had skipped them, which is right. They are now counted as `unshared`.
- One was a report that covered too little. Ancestors were learnt from publishing, but a message can be fetched and never published.
- One was a waiver stamped after a sync, and so after a backup that already held its cut.

**What it found** in the first version of exact forgetting (simulated, commit 00d12cd, 35 of 2,200 seeds):

- A member from now that wrote before it had its cut adopted a cut over its own message, and never read it.
- One that met nobody never read its own messages.
- A member whose only links were relayed, to members that had trimmed, waited for ever and reported nothing.
- After giving up a message, a member delivered an ancestor of it that turned up later. If nobody ever had the given-up
  message, that ancestor cannot be told from a newcomer's first message, and skipping it would lose those. So the promise was
  narrowed, and the judge excuses exactly this case and counts it.

**Planted bugs.** Four that the suite missed, or only tripped over, now have a test each. The first test for stripes had four of 32 members
alter what they relayed, and passed with the check removed: in so small a channel everybody has the stripe from the publisher first.
Altering the publisher's own packets, after signing, reaches every first relay whatever the shape of the tree.
