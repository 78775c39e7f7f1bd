# Two drawn seeds reorder, and one leaves messages unconfirmed (open)

- **Found by** fresh drawn seeds at 60d7c81: 2 of 10,000 plain ones, and 1 of 1,500 at size 3. None of 3,000 with no carriers failed.
- **How it shows.** In seed 16007383, and in 16201269 at size 3, one phone gets messages before ones that they follow. Both have members that trim, and a disk that fails. In 16009797 a member of a pair ends with two unconfirmed messages, and no cause is reported.
- **State.** They are not traced, so the fault may be the system's or the judge's. No fix has been tried.
- **Test.** `TestUntracedSeeds`, which is expected to fail, and fails outright on any other kind of broken promise.
