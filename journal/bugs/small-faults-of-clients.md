# Small faults of the clients

**Found by** models acting as testers, at bd7c819, on real programs. Each test failed before its fix. None costs speed or changes a format.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A pass with quotes, a byte order mark or words round it was refused | The text had to be the pass | It is searched, as for an invite. Two different passes are refused. | `TestPassIsFoundAsPeoplePasteIt` |
| A refused `--push-gateway` was printed with its password | The error quoted it | It does not | `TestRefusedGatewayIsNotQuoted` |
| `mobile`'s empty position gave `trimmed` | It was the zero position | It became `Start`, which [was wrong](empty-position-skipped-trimmed.md) |  |
| `Invite` after `Leave` gave `closed`, and a bad proxy `internal` | A guess, and an unlisted error | `not_found`, `bad_request` | `TestCodesOfALeftChannelsInviteAndABadProxy` |
| `POST /verdicts` took incomplete messages, and `DELETE` ignored `discard` in a body | Neither was checked | 400 | `TestBodiesThatWouldBeMisreadAreRefused` |
| `/role` found no key in capitals or brackets, and `/remove` neither of two equal lines | Literal matching | Both are taken. `/remove` prefers a whole line, and takes an author. | `TestCommandsTakeKeysAsPrintedAndEqualLines` |
