# A member from now never asked for a gap under its start

- **Found by** a model acting as tester, at 027ec258 (`cases/from_now/low_late_message_arrives.py`).
- **How it showed** (real). Cay was behind, so her half-sent photo lay under Bob's start. He gave it up. It was kept later, and 16 of his syncs by keepers succeeded without it.
- **Cause.** A member asks again for what it has given up, but left out all gaps under its start, as history. A height does not show when a message was written.
- **Fix.** A member from now asks for those too. Asking only for those that seemed never to have spread would not do: newcomers take each other's doubt for a sign of old history.
- **Test.** Seen to fail before: `TestAClientFromNowGetsALateMessageUnderItsStart`.
- **Cost,** by the code. Such a gap that nobody can fill makes a visitor link now and then, ever more rarely. One that really is older may come late.
