# A holder that slept after each Sync never lent a long message

- **Found by** a model acting as tester, after 330eb025 (`cases/keepers/sync_waits_until_photo_is_lent.py`).
- **How it showed** (real). On 384 kbit/s, none of six expired photos had moved after ten wakes.
- **Cause.** `Sync` waited only 1 s for loans, which did not travel in parts.
- **Fix.** They do, both ways, and a `Sync` that has time left waits while they move. See [the rule](../loans-from-the-bottom.md). The six photos take two wakes (real, one run).
- **Test.** `TestPhotosAreLentAndBorrowedInPartsOnThinLines`, seen to fail before.
- **Cost.** A lender's `Sync` takes up to 4 s. A borrower writes its settings for each part.
