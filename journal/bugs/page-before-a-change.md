# Paging back from a change skipped a message

- **Found by** a model acting as tester, at bd7c819 (`cases/api/paging_back_from_change_skips_nothing.py`).
- **How it showed** (real). An app paged back from a page that began with a change entry, and got five of six messages.
- **Cause.** A change has the index of the message before it. `ReadBefore` mapped it to that message's position, and read what precedes that.
- **Fix.** For a change's position, the first thing read backwards is that message.
- **Test.** Seen to fail before: `TestPagingBackFromAChangeSkipsNothing`.
