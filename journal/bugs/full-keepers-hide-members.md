# A member whose only links were to full keepers never got what those refused

- **Found by** `skein-lab fuzz --brief`, seed 57003680, soon after 027ec258.
- **How it showed** (simulated). Two phones behind NAT stayed awake and synced for 40 minutes, without messages that three other awake phones held.
- **Cause.** A member with several links makes no looks, so it heard of no refused message and no loan. A keeper's summary names only its log.
- **Fix.** A keeper that refuses a deposit asks its neighbours to look, by frame 204.
- **Test.** Seen to fail before: `TestAMemberLinkedOnlyToFullKeepersGetsWhatTheyRefuse`.
- **Cost,** by the code. One look in 30 s from each neighbour of a full keeper, while deposits are refused. Older nodes skip the frame.
