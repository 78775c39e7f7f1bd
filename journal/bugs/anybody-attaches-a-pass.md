# A reader or a banned member could attach a pass

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A banned member's small pass replaced the moderator's spare, and the next message got 507. A reader's attach got 204 (real).
- **Cause.** The member checked its own role only if the fleet had none yet. Keepers checked no role for a ticket.
- **Fix.** Both ends call `Exchange.CheckAttacher`. A keeper first takes the caller's records, since those may show its appointment.
- **Tests.** `TestOnlyAModeratorHandsInAPass` fails without the fix, at both ends. `quotas/banned_member_cannot_replace_spare_pass` and `keepers/reader_cannot_attach` pass (real).
- **Cost.** An app that attached at every member of an owned channel now gets 403 at those that are no moderators, as the manual said.
