# An older phone's message was called kept without ancestors that it held

- **Found by** a model acting as tester, at 00d65edb (`cases/upgrade/format5_half_upload_becomes_hole.py`).
- **How it showed** (real). A reader lacked 11 to 14 kept messages, after their author's wake had ended during an upload.
- **Cause.** Keepers take an older phone's empty deposit for a disclaimer, but it also sends one while it uploads to a sibling. And it never fills a hole.
- **Fix.** Before a receipt, a keeper tells such a phone that its message lacks the holes, which it then supplies. At first it asked only once, which one short wake undid (`cases/upgrade/format5_phone_is_asked_for_hole_once.py`). On a line too thin to do that within 0.5 s, the receipt can still come first, and the hole waits for a later deposit.
- **Test.** Seen to fail before: `TestAnOlderPhoneIsAskedForTheHoles`.
- **Cost,** by the code. While there is a hole, such a deposit takes 0.5 s and a round trip longer.
