# A keeper was healthy, or filled, without proof

- **Found by** a model, by going through [all that a fleet reports](../what-a-fleet-reports.md). Each showed in a scripted test.

| What it said | Although | Now | Test that fails without the fix |
| --- | --- | --- | --- |
| Healthy | A channel was broken | That fails `/healthz` | `TestAKeeperWithABrokenChannelIsNotHealthy` |
| Ready | Nobody reached it, and only its own polls were answered | It must have been polled within 5 s | `TestAKeeperThatNoSiblingReachesIsNotReady` |
| Healthy, with no seats | It had long been cut off | A list's confirmation lasts 5 s | `TestTheConfirmationOfAListLapses` |
| Filled, with a sound disk | It could not write its record of seats | It goes by the stored record, and reports the error | `TestASeatIsFilledOnlyOnceThatIsOnDisk` |

- **Cost.** A rolling restart waits for a damaged channel, until it is mended or given up.
