# With no introducer, most of a large channel kept its links

- **Found by** the [check of mirrors](../check-of-mirrors.md), on real nodes.
- **Cause.** A follower links for a member that dials it and may not know the keepers. A crowd's roll lists nobody, so that held for every dial.
- **Fix.** A hello says whether its sender has the fleet, and a follower ignores those that do. It still links for a member of an earlier release.
- **Tests.** `TestKeepersEndTheJoinsOfACrowdAndAreNotNeededAfterwards`, in which 11 of 60 members followed before, and the case `keepers/crowd_without_introducer_follows_keepers`.
