# The tests' S3 server failed to start now and then

**Found by** a run of CI, in `TestAttachments`.

**The cause.** The test asked the system for free ports, closed them, and gave their numbers to SeaweedFS. That listens on the last of them seconds later, and an outgoing connection had taken it meanwhile.

**The fix.** The ports come from below the range of outgoing connections, in a block that the test holds.

**Test.** Every test that starts an S3 server. None provokes the race.
