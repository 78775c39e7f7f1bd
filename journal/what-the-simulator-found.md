# What stories and drawn seeds found in the product

Seeds and stories found different bugs: the seeds mix faults that
nobody would think to combine, and the stories reach states, such as a line of ten members or a trimmed
channel, that random scenarios never do.

## Missing was declared while a holder was connected

Story: ten members in a line, and only the first holds a message that cannot be fetched for a while. After
34 s the last one declared it missing. The member next to the holder reported only to the holder, to keep
the search from spreading. Its other neighbour took eight silent rounds for a dead link, and counted on.
Now a member that knows a holder also answers those who already search. A count can also fall again: members
who left and rejoined a long search took up their neighbours' higher counts, which could only ratchet up.

## A bundle stayed parked for ever after a repair

Seed 3582: while a packed bundle is damaged, the log cannot say which messages it held. A bundle that cited
one was parked. Mending made the message known again without appending anything, so nothing released the
waiter, and the fetcher dropped its request because the message was now held. The graph is now rechecked
after a mend, and whenever something awaited turns out to be in the log.

## Retention stopped confirmations, and newcomers

Story: a cap of 256 KiB, overrun eight times while one of three members is away.

- The author's outbox stayed at 1,000. The one witness had trimmed the oldest message before the absent
  member's link died, and a neighbour whose floor lay above a message counted for nothing. A receipt now
  carries its sender's floor, and proves the range from there up, whatever is trimmed later.
- A message written before a long absence lies under everybody's floor, and can never be delivered, since
  nobody could tell it from a duplicate. It held up every later confirmation. Sending it again under a new ID
  could duplicate it, and dropping it breaks the first promise. So it stays saved, is shown as stranded, and
  later messages pass it.
- Newcomers had not read a message after five minutes. They now give up trimmed history after 2 s.

Whose word to take for "that is trimmed" is a real trade-off, because a false floor makes a member skip
messages. The first code took any one neighbour's. A strict majority of the neighbours with history left
each of three late members tied, two against the two who had stayed. The rule now: at least half, and not one against one,
after 2 s; half after a full search; and any one neighbour after a full search only if the member has a
retention limit itself. So in a channel without retention one liar among three neighbours with history can do nothing, and
in a channel with it, late members are not stuck behind each other.

## Order of a member that starts from now

By reading, then a story. Its first message may lie under its own floor, so no head of its own covers it.
Once that was confirmed, its second message cited nothing that led to it. The outbox now keeps such a
message on disk until a later one is confirmed.

## Not a bug: a stale position after one damaged byte

Seed 1057. The mark that says how far a log is synced is itself made durable by the next sync. After a power
loss, damage in the last commit looks like a torn tail, so the log is cut, the rest is fetched again, and the
app gets an explicit error. Telling the two apart would take a second sync for each commit. Drawn runs accept
that error only where docs/storage.md does.

The first excuse was looser: any two bytes within two records of each other, in any segment, excused every stale
position for the rest of the run. Now the simulator reads the log itself, by the documented format, as a starting
node finds it. It excuses one stale position, past the cut only, for the listed pairs. The store needed no change:
4,000 drawn seeds pass, and so do 600 runs with 20 bad bytes in a short log, which gave 560 stale positions.
The document's table lacked one row that followed from its text: a bad header together with a bad record.

## A metered author was never asked

Seed 2179. A member that is sparing its uplink came last when neighbours chose whom to ask, even if it was
the only one to claim the message. A request gives up after six silences, so in a mesh of more than a dozen
links its turn never came, and eight saved messages reached nobody in ten minutes. After one silence, a
sparing holder now goes before every neighbour that is merely likely.

## Requests that were put off for ever

Several rules save requests by putting them off, and three of them could do so without end.

- Seed 230 at size 4, and 1913: a gap was left to a listing of its heights, which did not name it. Each
  listing that ended started the next. A sweep that delivers nothing now rests, and the gap is asked for.
- The independent check saw a member never get a channel's last messages while others of its bundles were
  parked behind destroyed ones. A scenario with the same ingredients failed on one seed in 60: 616 messages
  lost. A message that is known to lie inside a parked bundle waits for that bundle, and was fetched alone only
  once in two seconds, with the unobtainable ones taking their turns too. That saving is now off while
  something is awaited that no neighbour claims. Whether the real run had this cause is not proven.
- A pile-up of 90,000: thousands of wants behind the gap used up the request rate, and the gap itself was not
  asked for in 20 s. What could be delivered at once now has a small allowance of its own.

## Missing took twice as long as its rounds

The search needs 24 rounds of a second, but took 55 to 63 s among 8 members at 10-20% loss (8 seeds). A count
rises only when every neighbour's latest report has come, and with seven neighbours that was one round in
three. Each report is now sent again half a round later: 37 to 45 s. Among 30 members it takes 44 to 47 s, and
among 100 with a kill or restart every 2 s, 70 to 81 s (4 seeds each).

## A budget that was missed

The story on bytes per delivery set its budgets before anything was measured. One case, 2 messages a second among
30 members with no loss, cost 2,019 bytes against 2,000, and was left out for a while. Of those, 911 were pushed
copies, 653 summaries, 176 the search for neighbours and 90 pings. A small channel spent the same on redundancy
whether or not packets were lost. Now a member that loses under 4% takes three parents and not four: 1,824 bytes,
and the case is back. Among 50 members with no loss that saves 15 to 18% of the bytes, and lifts the p99 from 141 and
132 ms to 153 and 143 (two seeds).

## Ten thousand seeds

`skein-lab fuzz --count 10000`, with the drawing of 5b04b70 on the product of babca67: none failed, and they made
17.9 million deliveries. That took about ten minutes on four cores.
