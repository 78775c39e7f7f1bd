# An outbox held more than its limit

- **Found by** the audit, which a model wrote.
- **How it showed** (real). One status showed 101 messages of 100 just after a heal, with none stranded. Another showed 199, with stranded ones.
- **Cause.** Stranded messages do not count against the limit. The 101 was not traced. It fits a message that counted as stranded for an instant, since one refusal by the first neighbour after a heal was enough.
- **Fix.** A message is stranded only once further known members have been dialled for 10 s.
- **What stays.** Stranded messages still count only towards the 16 MiB, as in c127f9f. With as many of them as the limit, a node can only drop one, refuse every send for good, or exceed the count.
- **Test.** `TestMessageIsNotStrandedWhileFurtherMembersAreDialled`.
- **Cost.** `Status.Stranded` rises up to 10 s later.
