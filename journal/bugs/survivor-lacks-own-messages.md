# An author lacked its own saved messages for five minutes

- **Found by** drawn seed 810250, and shown on real nodes by a model acting as tester, at c127f9f.
- **How it showed.** Three of four members vanished from a busy channel, and the survivor's new messages stayed out of its log.
- **Cause.** It kept them for the carrier, and could not tell a lost network from being the last member.
- **Fix.** After 3 s they enter its own log, and are still published through the carrier if one comes back (`engine/withheld.go`). They came after 1 s in the case (real).
- **Tests.** `TestAuthorThatIsCutOffInAStreamReadsItsOwnMessages`; case `catch_up/survivor_gets_own_messages`.
- **Cost.** After a restart they are fetched one by one, which takes longer.
