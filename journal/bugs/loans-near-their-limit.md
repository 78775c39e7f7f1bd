# Loans misbehave near their limit (open)

- **Found by** a model acting as tester, after 54205fb3 (`cases/bugs/lender_uploads_just_under_overrun.py`).
- **How it showed** (real). With 18,000 expired lines wished for, an idle holder uploaded 75-81 MB in 40 s. After 22,000, nothing more was lent (`overrun_desk_lends_nothing_more`), and a photo that came in parts was not kept (`overrun_desk_drops_parts`).
- **Cause.** By the code, a keeper asks again for the bundles that it has emptied to make room, and keeps [loans](../loans.md) that no wish needs.
- **Fix.** Not tried.
- **Test.** The case, which is expected to fail.
