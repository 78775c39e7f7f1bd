# A large trim forgot IDs that had only just come

- **Found by** drawn seed 45140074, with `--overrun`.
- **How it showed.** A member reported a gap for a message that it had read a minute earlier (simulated).
- **Cause.** A trim of more IDs than the record holds kept the highest, and the message was on a low branch.
- **Fix.** It keeps the latest, as the protocol says.
- **Tests.** `TestALargeTrimRemembersTheLatestIDsHoweverLow`; that seed.
- **Cost.** The horizon may be higher after such a trim.
