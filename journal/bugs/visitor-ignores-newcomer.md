# With no introducer, a member that had not heard of the fleet never got in

- **Found by** `skein-lab fuzz --brief`, at 00d65edb.
- **How it showed** (simulated). In seven seeds it dialled the members of its invite for 40 minutes, often while they were awake.
- **Cause.** A phone on a visit ignored every hello.
- **Fix.** In a channel with no introducer, a genuine hello ends the visit, unless its sender is known to have the fleet. The two must still be awake together once, since such a member knows no other address.
- **Test.** Seen to fail before: `TestAClientAnswersAMemberThatHasNotHeardOfTheFleet`, and seeds 356, 449, 50273 and 51000358.
- **Cost,** by the code. Such a wake links. A replayed hello can cause that too.
