# A null argument ended the app

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** A null listener or channel made `mobile` panic, which under gomobile ends the process (run in Go).
- **Cause and fix.** Nothing checked them. Both `Follow`s and `SetRetention` now return `bad_request`.
- **Test.** `TestNullArgumentIsABadRequest`.
- **Cost.** None.
