# Whoever reached a fleet first could name itself the channel's owner

- **Found by** a model acting as tester, by reading bd7c819.
- **How it showed.** A client that checks nothing handed in a ticket with its own key as the owner. The moderator's attach then succeeded, although those keepers take none of the channel's records (simulated).
- **Cause.** Keepers get only the link secret. The salt that would prove the owner would also give them the key to the text.
- **Fix.** A keeper refuses a ticket whose owner is not the one that it has. So the moderator is told, and that fleet gets no Grant and no message.
- **Tests.** `TestKeepersThatWereToldAnotherOwnerGetNoRole` fails without the fix.
- **Cost.** A member with a changed client and a valid pass can still keep a channel off one fleet, by getting there first. The same test marks that as expected to fail. Ending it [takes a new format](../what-keepers-cannot-do.md#a-changed-client-names-a-false-owner). Keepers that run bd7c819 do not refuse.
