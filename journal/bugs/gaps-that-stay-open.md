# Four faults around gaps that stay open

Each has a test that is expected to fail, in `opengaps_test.go` of `lab/sim` or `internal/proto/keeper`.

| Fault | Why it stays |
| --- | --- |
| A recovery waits for a message that a vanished leaver had offered | No fix exists. A neighbour sees the same packets whether the leaver has gone for good or sleeps, and [a recovery must wait for one that sleeps](recovery-passes-over-a-leaver.md). An ID does not show its author, so the neighbour cannot spare other members' recoveries either. |
| A member with a limit gives up history that its neighbours have only skipped | We did not build the change, which is one condition in `consents`. Most released tests of refills begin with just that give-up, and would fail. The history is reported, and comes back when a holder does. |
| A limit under about 150 KiB refills nothing | [A smaller reserve worked](../had-owed-or-declined.md), but a released test forbids that a member with 128 KiB fetches history. A gap's size is unknown until it has come, so the member cannot fetch only the gaps that fit whole. |
| A member behind a missing message downloads all later traffic again at each start | Not tried. It has unpacked the messages, and the bundles wait only in memory. A cure needs either those bundles on disk, [abridged](one-give-up-stalls-the-others.md), or keepers that pack independent messages apart. |
