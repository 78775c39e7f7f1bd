# At three times the peak rate the packer starved its mirrors, and the whole fleet stopped serving

**Who found it.** A tester, which was a model, in the simulator.

**How it showed.** `peak-asleep-triple.toml` had a p99 wait of 37 to 68 s. About 14 s into the burst every mirror was over 2 s behind and refused all reads. The guide still said that the fleet had room, so phones left the mesh too.

**Cause.** Five things added up.

1. Every mirror followed the packer, however far behind it fell.
2. The packer seeded the mesh with its whole uplink, and the other seats relayed with over half of theirs. Their sessions got only their floor.
3. A server did not send live bytes first. A follower whose bundle took two turns joined the backlogs, and backlogs were admitted as if there were no followers.
4. A follower of long bundles was priced a third too high. So keepers turned many away, 3 s into the burst and with nothing to read meanwhile.
5. The seats worked out the fleet's room from its followers alone, and there were hardly any.

**Fix.** A mirror that lacks what a seat has named follows another seat for a while (`keeper/mirror/source.go`). A keeper spends a quarter of its budget on the mesh's stream.
Streams have a precedence, and each precedence keeps a share (`net/transfer/precedence.go`). Followers are priced by bytes and bundles, and are shed sooner and with grace. A mirror that does not serve counts as full.
[Sharing a full fleet](../sharing-a-full-fleet.md) has what each change gained, and what it cost.

**Tests.** `TestMirrorsGoOnServingBesideAPackerThatCannotFeedThemAll`, `TestTheFleetHasRoomOnlyWhileItsMirrorsServe`, the two tests of a server's rate in `broadcast/stripes_test.go`, and those in `transfer/precedence_test.go` and `feed/egress_test.go`.
