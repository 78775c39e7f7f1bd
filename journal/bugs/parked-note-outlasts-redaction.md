# A redacted text stayed in the note of parked bundles

- **Found by** a model acting as tester, on real nodes, within an hour of the note's arrival (`cases/redaction/erases_pending_file.py`). No release had it.
- **How it showed** (real). The node called a post erased, and its text stayed on disk through five runs of under 0.5 s.
- **Cause.** The note was reviewed only every 0.5 s, and at a sleep.
- **Fix.** Any change of the records has it reviewed at once, as does a start.
- **Test.** Seen to fail before: `TestARedactionLeavesTheNoteOfWhatIsParkedAtOnce`. The case passes.
- **Cost,** by the code. While a note exists, each batch of records has its bundles parsed.
