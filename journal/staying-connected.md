# Keeping a channel in one piece

A phone in an island has neighbours enough and no reason to suspect anything. Figures are simulated.

## A tree of anchors

The first idea was to ask the introducer now and then and dial whoever it names. That heals in the end,
but churns links in every silent channel for ever, and pruning may remove the one bridge again.

Instead the introducer numbers registrations, and each member keeps one link to somebody with a lower
number. By induction everybody is joined to the eldest. It costs nothing while the link lives, and its
death is exactly the moment to ask again. The price is that early members collect links: the most was
20 in an Idle channel of 1,000 against a mean of 4.8, and 58 when only a fifth were public.

The proof had a hole that one seed in 60 found, after two thirds of a channel vanished. A member could
come to want a roster while a plain registration was on its way, take the answer's empty lists for a
roster, and believe itself the eldest. A request that differs now has another nonce.

Lost neighbours are still retried, since the introducers may be gone. An anchored member does so 40
times less often.

## Telling a dead neighbour from one's own outage

A node counts unanswered pings, not seconds, so a pause condemns nobody. Three things went wrong:

- The first version gave every link a fresh chance whenever the node heard something after a gap of
  half a second. In a quiet channel every packet follows such a gap, so dead links were never dropped.
  Only Busy links, on which silence means something, are excused now.
- At 36% loss, with a 1 s outage of one member each second, 43 to 81 of about 800 link ends went down
  in 30 s on seven seeds of eight. Doubling the later pings and adding rounds with the measured loss
  brought all eight to 40 or fewer. Such a link is back within a few round trips.
- One goodbye in about 50 is lost although it is sent twice, which left a link that only one end
  believed in. An Idle phone with two links could count it as one of them. An offer to close now expects
  an answer.

A link under suspicion is also dialled afresh, with a hello that names it. If the other end still has
the link it just answers on it. So a restart or a one-sided drop is mended before the link is declared dead.
At first that hello came after three pings, with a call through the introducer. Loss in outages set it
off about once a second on every phone, and calls were 95% of the introducer's traffic. After six pings
and with no call, the introducers' mean fell from 0.53 to 0.19 Mbit/s (`field.toml`, 2,000 phones).

## Crossed dials

"Keep the link that the lesser key dialled" fails behind symmetric NAT, where only one direction can
work. "Keep the newest" fails when the ends finish in different orders and each keeps the link that the
other dropped. Both were rejected on paper. Each handshake instead gets a rank that both ends know, the
lesser instance's count of handshakes, and the greatest rank stays.

## A leaver that kept two members apart

Drawn seed 203339 at `580d2b4` left a member behind a symmetric NAT alone for ten minutes. An introducer lists a leaver for another hour, and
calls it awake while its node is there for other channels. Each roster gets one relayed dial, which always went to the best contact: the leaver.
The contacts now take turns, and one whose address already has a link under another ID is passed over. The mesh's test of this failed on
30 seeds of 30, and now passes on 100 of 100.

## Two slow ways back

Both were found by stories that failed on a few seeds in a hundred. Figures are simulated.

| Case | Cause | Change | Effect |
| --- | --- | --- | --- |
| Six of twelve members go offline, and one of the rest had links only to them | It asked for a roster only after the verdict on its links, 5 s later | It asks once no link has answered three probes | A p99 over 5 s on 4 seeds of 100, and now on none. On other seeds 2 runs of 93 still took over 6 s, and were not traced. |
| Four members restart in turn, and one dial is lost | A member that had just been tried was left alone for 32 s, so confirmation waited out its 10 s | An author that is short of links dials it again | The story failed on 8 seeds of 100, and fails on 2 of 200 |
