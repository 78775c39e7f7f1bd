# The start of a redacted post stayed in a member's settings

- **Found by** a model acting as tester, at 027ec258 (`cases/redaction/erases_part_in_settings.py`). Another found it for loans (`redaction/erases_borrowed_part.py`).
- **How it showed** (real). 6,006 bytes of an erased post were still in the settings and in new backups after three restarts.
- **Cause.** A stored part was deleted only by the fetch that it belonged to, and the post had come by a link.
- **Fix.** A part goes once the member has its bundle, by any way, or gives that up. Any redaction deletes all of a channel's parts, since a part cannot be read.
- **Test.** `TestAStoredPartGoesOnceItsMessageHasComeOrIsRedacted`, seen to fail before.
- **Cost.** After a redaction, a member on a thin line begins its long message again.
