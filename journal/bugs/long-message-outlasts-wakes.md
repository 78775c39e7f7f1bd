# A message that took longer than a wake held up all later ones

- **Found by** a model acting as tester (`cases/short_wakes/long_message_holds_up_no_short_one.py`).
- **How it showed** (real). At 128 kbit/s, 25 wakes of 3 s moved nothing past a message of 60 KB, in either direction.
- **Cause.** A bundle was of use only once all of it had come.
- **Fix.** On a thin line, a bundle of over 6 KB travels in parts. A visitor stores those that it has fetched, and a keeper holds those of a deposit in memory for an hour. The case takes 4 wakes each way.
- **That bred a bug,** which a tester found (`cases/keepers/photo_after_short_message_is_kept.py`). A short message before the long one was sent again and again in its place. It now counts as sent.
- **Test.** Seen to fail before: `TestALongMessageIsFetchedOverSeveralColdWakes` and `TestALongMessageIsDepositedOverSeveralColdWakes`.
- **Cost,** by the code. The settings are written for each part. Older keepers send and take only whole bundles.
