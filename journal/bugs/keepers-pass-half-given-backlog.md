# Keepers gave confirmed messages up, and visits never brought them back

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A `Sync` on a thin line deposited part of a backlog. The keepers passed the rest. Two holders then visited three times each, and Bob still lacked 86 of 287 messages (real, 6 of 6 runs). A member from now that was first back after an outage did the same.
- **Cause.** Keepers took two waiting authors as proof of a give-up. Afterwards they had all heads, and a visit deposited only heads.
- **Fix.** Keepers pass only on a member's word. They name what they have passed in looks and receipts, and holders deposit it. [The design](../holes-at-keepers.md) has the rest.
- **Tests.** `TestKeepersPassAMissingMessageOnlyOnAMembersWord`, `TestAClientFillsTheKeepersHoles` and `TestAMessageIsKeptOnlyWithThePastThatItsAuthorHolds` fail without the fix. `keepers/sync_completes_half_uploaded_backlog` passes (real).
- **Cost.** In a channel with holes, each look and deposit has 8 or 9 more bytes, the first answer after a start lists the holes, and the keepers stay linked to each other.
