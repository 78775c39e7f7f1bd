# A keeper packed a message without its author's pass

- **Found by** the drawn seed 301001788 (`--overrun --attached --previews`), in a model's sweep.
- **How it showed** (simulated). The judge said that a preview had a message which only one keeper had stored. A second keeper did hold it, but could not read its own log: every read failed with `ErrDamaged`, on a sound disk.
- **Cause.** In an owned channel a message may enter a log only once the record that it is written under, its pass, is on disk. The causal graph checks that. A packed bundle goes around that check, and the packer asked only whether a deposit may be *parked*, which is true without a pass. Here an admitted author had written under a record that the keeper, just back with an empty disk, lacked. By the code, a changed client could also have named a record that does not exist. Every reader would then have parked that bundle of the packer's chain, and all later ones. That was not tried.
- **Fix.** A deposit whose pass is not on disk is parked alone, like one in a quiet channel (`mayPack` in `engine/deposits.go`). That also keeps it out of the pool of a keeper that carries. Hand-overs to a carrier already had the check.
- **Tests.** `TestThePackerLogsNoMessageWithoutItsAuthorsPass` fails without the fix. The simulator now also fails any run in which a keeper cannot read its log. It had met such a keeper before, and commit bd29ef65 had only kept it from reading again.
- **Cost.** The first messages under a new grant may be logged alone, and not in a bundle.
