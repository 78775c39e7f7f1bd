# A killed download's plaintext stayed if the retry failed early

- **Found by** a tester, which was a model, by reading.
- **How it showed.** A download was killed, and its file then expired. The retry failed with `ErrMissing`, and left the `.skein-partial` file beside the destination.
- **Cause.** A retry replaced that file only once it had fetched the index.
- **Fix.** A download first removes it. A missing or damaged index now also removes the saved parts, as a missing part did.
- **Cost.** None. A retry resumes from the encrypted parts, not from that file.
- **Test.** `TestWithS3/killed_download_of_a_file_that_then_goes` fails without the fix.
