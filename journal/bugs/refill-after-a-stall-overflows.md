# A refill after a neighbour's stall pushed newer messages out

- **Found by** `gaps/neighbours_refill_keeps_newest_messages`, which failed once in 11 runs on a busy machine. Two readers that keep 1 MiB had refilled 97 and 90 messages where about 45 fit.
- **How it showed** (simulated). Dan gives up 2 MB of history beside Bob, who stalls for 6 s at that moment. When a holder returns, Dan fetches all of it. His log ends with 96 old messages, and without the channel's newest line.
- **Causes.** Only *skipped* history came back in stretches, with a check for room. History was not yet skipped in two states.
  1. Bob had not sent his cut within 4 s. The gap then got no floor, and passed for a single message.
  2. Dan had the cut, but history counts as skipped only after his next comparison with the neighbours. Until then he listed it by height, from its oldest end.
- **Fix.** Under a byte limit, trimmed history gets a floor even with no cut. All that lies under that floor is rationed from the moment of the give-up: it is not listed, and a gap's ancestors come in stretches.
- **Rejected.** Dropping listed bundles once the room was used up kept the newest line, but refilled the oldest messages, and left four parked.
- **Test.** `TestARefillAfterANeighboursStallPushesNoNewerMessageOut` fails without the fix, in both states. We cannot tell which of them the real run met.
- **Left,** by reading. A member that gives history up with no cut, and only later gets a byte limit, still fetches all of it.
