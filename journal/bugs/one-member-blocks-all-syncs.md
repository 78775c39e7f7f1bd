# One member that was behind made `Sync` fail at all the others

- **Found by** models acting as testers, at c127f9f.
- **How it showed.** With one member's disk full, or one waiting at a gap, the others could not sync after a wake, and a restored one refused every send (real).
- **Cause.** A round waited for a neighbour that said it was behind, unless another was synced. After a wake none is.
- **Fix.** Work that was not yet released already waited for such a neighbour for only 10 s, and passed the cases. It left the member whose only neighbour is behind. So a member now calls itself behind only to an asker that it may yet bring more: a neighbour claims a greater height than the asker's, or history is arriving and it has other links.
- **Tests.** `TestTwoThatRestartAreSyncedAlthoughTheThirdStaysBehind`, `TestAMemberWhoseOnlyNeighbourLagsBehindItCanSync`; cases `sync/works_beside_member_with_full_disk`, `sync/works_beside_stuck_member`, `restores/ends_beside_member_with_full_disk`.
- **Cost.** While a member is behind, its neighbours' rounds take up to 10 s.
