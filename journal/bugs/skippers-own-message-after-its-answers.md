# A skipper's own message entered its log after the answers to it

A member sent a message after a preview, and fell asleep before the keepers' receipts came. It then skipped ahead. The skip logged only those of its messages that were known
to be kept, so this one stayed in the outbox while later messages that followed it were delivered. It came five seconds after them, marked late. Drawn seeds found this before any release.

A skip now logs all the member's saved messages under the new floor: before the gaps are stored, again when they take effect, and at a start.

Test: `TestASkippersOwnMessageEntersItsLogBeforeItsAnswers`.
