# A newcomer's attach split a channel between two fleets

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** An app attached another fleet right after joining, and got 204 although its invite named keepers. Members that only visited never heard of it, and 7 of 8 syncs lacked kept messages (real).
- **Cause.** The attach looked only at the list that the node had, and a newcomer has none. The losing keepers told nobody.
- **Fix.** A newcomer first asks whether the fleet has the channel. If not, an invite that names other keepers makes it `ErrOtherFleet`, and otherwise an awake newcomer listens for 3 s. Keepers that hear of a fleet which beats theirs summon their visitors, and pass it on.
- **Tests.** `TestANewcomerAttachesOnlyTheFleetThatItsInviteMeans` and `TestKeepersThatHaveLostTheChannelTellTheirClients` fail without the fix. `keepers/newcomer_cannot_replace_fleet` passes (real).
- **Cost.** A newcomer's attach takes a round trip more, or 3 s if it is the channel's first. A losing keeper summons for a day after a neighbour has last named the winner, or until it restarts. Fleets that no member links to both of stay split.
