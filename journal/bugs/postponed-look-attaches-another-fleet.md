# A postponed look let a newcomer attach another fleet

A newcomer whose invite names one fleet may be given the pass of another. It then looks at the channel at that fleet, and attaches it only if
the fleet has the channel. A keeper used to answer `Opening` only for a channel that it had, so the newcomer took that answer as proof.
An overloaded keeper's fronts give the same answer to any call that they postpone. `AttachFleet` then succeeded where it should have failed with
`ErrOtherFleet`, and the other fleet got the secret for linking to the channel's members.

A front now postpones a look only if the channel is on its board. The cure is at the keeper, so it covers phones of the earlier release too.

Tests: `TestAnOverloadedKeeperOfAnotherFleetIsNotTakenToHaveTheChannel`, and `cases/upgrade/feed_keepers_postpone_old_and_new.py`.
