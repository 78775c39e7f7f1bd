# A message was reported as given up, and then read with no mark

- **Found by** `skein-lab fuzz --brief`, seed 57011445, soon after 027ec258.
- **How it showed** (simulated). An app was told of a gap, and in the same moment got that message without `Late`.
- **Cause.** A give-up takes effect after a commit. The message arrived during that.
- **Fix.** It waits for the give-up, and then comes marked.
- **Test.** Seen to fail before: `TestAMessageThatComesWhileItIsGivenUpIsMarkedLate`.
- **Cost.** That message waits for one commit.
