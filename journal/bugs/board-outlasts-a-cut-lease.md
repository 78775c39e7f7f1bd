# A keeper's board answered looks after its lease had been cut short

- **Found by** the drawn seed 302000475 (`--attached`), in a model's sweep.
- **How it showed** (simulated). The board gave a phone the heads of an owned channel, while the channel's handler would have refused, since the keeper might lack a ban.
- **Cause.** The board reads the keeper's leases only ten times a second, which is right as long as a lease only ever runs out. But a lease ends at once when the only sibling in reach reports that its folder is not whole. That was rare until [a sibling that is catching up](keeper-takes-a-restored-siblings-word.md) began to say so too. The board was then up to 0.1 s late.
- **Fix.** The seats count such reports, and the board reads the leases again whenever the count has changed.
- **Test.** `TestALeaseEndsEarlyOnlyWithAChangeOfItsCount`. The seed fails without the fix on commit ac770ec6, and passes there with it.
- **Cost.** None that we know of.
