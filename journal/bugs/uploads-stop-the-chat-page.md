# Five uploads stopped the chat page

- **Found by** a tester, which was a model. With six photos on a thin line, no text came or went for a minute. A failed upload showed for only 6 s.
- **Cause.** A browser has about six connections to one host, and each upload held one.
- **Fix.** Files go one at a time, which also keeps their order. A failure stays on the page with the file's name, until the user retries or discards it.
- **Tests.** `TestFilesGoOneAtATimeAndAFailureStaysOnThePage`, and the case `chat/page_works_while_photos_upload`.
