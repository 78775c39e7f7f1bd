# `Redact` and `Invite` succeeded for a moderator that had been demoted

- **Found by** a model acting as tester.
- **How it showed** (real). The owner demoted a moderator whose node slept. That node's `Redact` returned nil, and no other member ever erased the post. Its `Invite` returned an invite that admitted nobody, even just after a wake.
- **Cause.** Neither call catches up. `Redact` waited briefly for others to store its record, but took silence for success. `Invite` did not wait at all.
- **Fix.** Both compare the node's records with two keepers' or with all neighbours', and after 4 s make do with one neighbour's. With nobody in reach they fail with `ErrPartial`. `Redact` compares after signing, and its record stays. `Invite` [compares first](offline-invite-is-lost.md). The owner, and a node that knows no other member, skip the check.

| Option | Verdict |
| --- | --- |
| Catch up first, as a ban does | Not built. It needs all messages, takes 3 s more beside keepers when no member is online, and delays the erasure of an illegal post. |
| Wait until the record is no longer owed | Not built. An Invite is never owed, since the invite's text carries it. |
| Refuse without signing | Not built. A moderator that is offline could then not erase its own copy. |
| Sign, then compare records | Chosen for `Redact`. For `Invite` it was [a mistake](offline-invite-is-lost.md). |

- **Cost.** An offline moderator that has *not* been demoted gets `ErrPartial` too, since its files and packets are the same. `TestInvitesGiveRolesWithNoModeratorOnline` and `TestASyncWaitsUntilANeighbourHasTheRecords` make such calls. The first now calls `InviteOffline`, and the second expects that error. They still check that the invite admits and that the record spreads.
- **Test.** `TestCallsOfAModeratorThatHasNotHeardOfItsDemotion`, seen to fail before.
- **Left.** The neighbours may not have heard of the demotion either, and a demotion that is signed later by an owner that has not seen the record voids it. Calls that are documented to work offline are not checked.
