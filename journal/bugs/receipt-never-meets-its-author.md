# Under a full quota, an author never got the receipt that a brief waker had for it

- **Found by** `skein-lab fuzz --brief` at 027ec258, seeds 56002020 and 56002942.
- **How it showed** (simulated). Five messages stayed unconfirmed for 40 minutes, though the only other member had them.
- **Causes.** An author waits 10 s for further receipts, here the full keepers'. Time without a holder counted only when the author fell asleep, and this one never did. In the second seed, two phones behind NAT needed a relay, which is tried only after direct dials have failed. They never linked.
- **Fixes.** The time counts while the author is awake too. A member that keepers refuse, or that recovers, dials three absent members through a public neighbour at once.
- **Tests.** Seen to fail before: `TestOneBriefWakeConfirmsAWaitingAuthorsRefusedMessage` and `TestMembersBehindSymmetricNATsMeetWithinAMoment`.
- **Cost,** by the code. Such a member sends about 20 relayed hellos a second, for up to 4 s of each wake.
