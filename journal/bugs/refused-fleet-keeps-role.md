# A fleet that was refused stayed a member

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** An attach got 409, and the member list grew by one (real). So would one with an expired pass.
- **Cause.** The Grant was signed before anything was checked.
- **Fix.** It is signed once two keepers have accepted the ticket, and is then handed to them.
- **Tests.** `TestARefusedFleetGetsNoRole` covers both. `keepers/reader_cannot_attach` fails without the fix, and passes (real).
- **Cost.** An owned channel's first attach takes a second exchange with the keepers.
