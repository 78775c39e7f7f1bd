# A message was reported missing just after a keeper had got it

- **Found by** `skein-lab fuzz --brief`, seeds 56000248 and 56001072, shortly before 027ec258. Both pass there, by timing.
- **How it showed** (simulated). The report came 84 ms after the keeper had stored the message, and stood for 30 ms.
- **Cause.** A member in a search looked only every 2 s whether it held the ID, and answered from that. So its last "no" could be 2 s old.
- **Fix.** A delivery makes the claim at once.
- **Test.** Seen to fail before: `TestANeighbourThatHasJustGotAnIDDoesNotDenyIt`.
- **Cost,** by the code. A look-up for each delivered message while any search runs.
- **What is left.** A report can still cross the claim on the wire. No protocol can rule that out, since the last answer is always one trip old.
