# A phone that is ended after each wake never got to the bottom of a long branch

- **Found by** `skein-lab fuzz --brief` at 027ec258: seeds 52000582, 56001683, 56002404, 56002600 and 57000059.
- **How it showed** (simulated). For 40 minutes a phone parked the same 130 to 280 messages in each wake, and delivered none.
- **Cause.** Keepers serve from the bottom up. A branch that they lack, or that lies under the phone's start, comes from its head down, and enters the log only once it is whole. What was parked went with the process. So did the view of all the gaps, which were then searched for one after another.
- **Fix.** A short wake notes its parked bundles on disk, and the next takes them back as arrivals.
- **Test.** Seen to fail before: `TestWhatIsParkedOutlastsTheProcess`.
- **Cost,** by the code. While bundles stay parked in the first 20 s of a wake: an unsynced write of up to 1 MiB, at most twice a second. A start verifies them again. Older releases ignore the file, and leave it behind when they leave the channel.
