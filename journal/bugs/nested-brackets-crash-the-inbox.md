# One member's text crashed `inbox.py newest` for everybody

**Found by** a tester.

**The cause.** The example parses each payload as JSON to find its question, and 2,000 opening brackets raise `RecursionError`, which it did not catch.

**The fix.** Such a text answers nothing, like any other that is not JSON.

**Tests.** `TestNoPayloadHidesTheNewestMessages`, and `cases/api/inbox_shows_newest_whatever_was_posted.py`.
