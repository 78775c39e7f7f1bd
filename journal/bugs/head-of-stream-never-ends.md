# `HEAD` on a stream never ended

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** The connection answered no later request.
- **Cause.** A route for `GET` takes `HEAD` too, and the handler went on streaming to nobody.
- **Fix.** Such a stream ends after its headers. That costs nothing.
- **Test.** `TestHeadOfAStreamEnds` failed before the fix.
