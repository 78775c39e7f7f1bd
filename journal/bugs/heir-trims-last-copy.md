# A leaver handed the last copy to a member that then trimmed it

- **Found by** a model, in the code, while it weighed [retention of the last copy](limit-deletes-last-copy.md).
- **How it showed.** K keeps everything, P keeps 20 s, and F is off. K sends a message and leaves. P has it, so K deletes its copy. F returns half a minute later, and reports the confirmed message missing (real, at ccc9f58). Had K left after P's trim, it would have waited.
- **Cause.** One heir is enough because it has the leaver's duty. A member with a limit does not have it: it deletes whoever is away.
- **Fix.** An `Accepted` frame names its sender's limits. If either is tighter than the leaver's own, that member still fetches all that it wants, but counts only as served. The leaver then needs another heir, or every member on the roll.
- **Tests.** `TestSuccessorThatWouldTrimSoonerReleasesNoLeaverWhileAMemberIsAway` fails without the fix. `TestSuccessorWithALimitDelaysNoLeaverIfNobodyIsAway` guards the other side. The case `leaving/history_outlasts_successors_retention` passes (real).
- **Cost.** A leaver that keeps more than all its neighbours stays in `Leaving` while a member is away, and in a crowd until it meets one that keeps as much. That was so already once they had trimmed something.
  An earlier build stops at the new field, and so drops the rest of that packet.
- **Not chosen.** We first thought that a leaver would have to wait for an heir with no limit, so that no `Leave` would end where all have limits. Comparing the limits avoids that.
- **Left.** A disk budget is not named, since a channel's share changes all the time. Nor can a leaver know of a limit that its heir sets later.
