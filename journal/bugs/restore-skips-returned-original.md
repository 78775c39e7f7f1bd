# A restored second device does not wait for an original that came back unseen

- **Found by** a model, while it fixed [a related bug](restore-replaces-second-device.md). 366cc61 has it too.
- **How it shows.** A phone is set up from a laptop's backup, which marks the laptop as replaced. The laptop comes back while every other member is off, and becomes the only holder of a message of the phone's. The phone is restored from a backup that is older than that, and its retry posts twice.
- **Cause.** Only the laptop and the lost folder knew that the laptop had overruled the mark.
- **Why it stays.** Every file and packet in reach is the same as if the laptop had died. To wait for it would mean that no restore ends by itself. A second device that joins by invite is never replaced.
- **The part that is fixed.** The phone now [tells the others](return-not-announced.md) at their next link that the laptop is back. [A cure at the readers](../recognising-a-repeat.md) was tried, and lost messages.
- **Test.** Case `restores/posts_once_when_original_returns`.

**Fixed by [posting once](../posting-once.md).** The retry needs no wait, since readers mark it. The case gives two IDs, one post and one text in all three logs (real).
