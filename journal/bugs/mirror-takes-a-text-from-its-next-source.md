# A mirror got a redacted text back from its next source

- **Found by** the drawn seed 302000900 (`--attached --mirrors --ill`), in a model's sweep.
- **How it showed** (simulated). A mirror still had a text 4 s after all seats had erased it. Nothing would have removed it before the mirror's log was trimmed.
- **Cause.** The mirror had dropped the text on one seat's word, and then turned to another seat to read that part of the log again. That seat began its stream a few milliseconds before it had erased the text. The mirror held those bundles back until the seat had answered a report. By then the seat had the same records as the mirror and nothing left to erase, so the mirror took them. A seat names the posts that it has erased since the mirror's last report, but a first report has none before it.
- **Fix.** On its first orders from a seat that has erased anything, a mirror drops the stream and begins another (`redact` in `keeper/mirror/mirror.go`).
- **Test.** `TestAMirrorTakesNoRedactedTextFromASeatThatWasStillErasingIt` fails without the fix, at all four mirrors.
- **Cost.** In a channel with redactions, a mirror's change of source takes about one more round trip. That was not measured.
