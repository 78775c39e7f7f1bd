# An origin with a slash at its end admitted no web app

- **Found by** a tester, which was a model. `--tunnel-origin https://app.test/`, or one with `:443`, was accepted, and that app was then refused. The signer's `--origin` had the same fault.
- **Cause.** The flag was compared with the browser's spelling, letter by letter.
- **Fix.** Both flags are put into that spelling first. The Go options still take it as given.
- **Test.** `TestAnOriginMayBeSpeltAsInAnAddressBar` checks the spelling. No browser was run.
