# Readers that waited for busy mirrors linked, and piled onto the seats

- **Found by** simulating 1,000 sleepers that wake together, with no help among phones. Seven mirrors stood idle for a minute while three seats served 260 readers.
- **Cause.** A reader that three mirrors had refused asked all three seats. Only a reader that got bytes put off linking, so one that waited joined the mesh after 20 s.
- **Fix.** It waits for its mirrors and for helpers, adds a mirror every 15 s, and does not link. [The journal](../draining-a-crowd.md) has the figures.
- **Tests.** `TestAReaderThatThreeMirrorsRefuseSparesTheSeatsAndLaterAsksAFourth` and `TestAReaderThatWaitsForBusyMirrorsDoesNotLink` each failed with its half of the fix switched off.
