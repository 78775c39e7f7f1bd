# Once the fleet had lost a channel, brief wakers in tunnels went without messages

- **Found by** seeds 93300137, 91019992, 118013074 and 118013080 of `--brief --tunnels`. It was a known issue, and a model acting as tester traced the last two.
- **How it showed** (simulated). All three keepers lost their folders, and the operator accepted that. No app attached the fleet again. The phones then had to meet, and 40 minutes of wakes of about 2 s were not enough.
- **Cause.** Only an app's call gave the keepers a ticket, and the node forgot the pass afterwards.
- **Fix.** The member that attached the fleet stores the ticket's token. Once two keepers have said for a minute that they have no ticket, it gives them the ticket again.
- **A first try** did so at once. The app then never saw `Kept` turn false or the fleet's error, which two tests and the manual promise.
- **Tests.** `TestPhonesThatNeverMeetGoOnAfterTheFleetHasLostTheirChannel` fails without the fix. With the first try alone on 0fe3b940, the three seeds that failed there passed. All four must now pass.
- **Cost.** That member's folder and backups now hold the pass's token. The token gives no access to any channel's messages, but lets its holder use the account's quota.
- **What is left.** An owned channel still needs a moderator's call, since the member may lack bans that the fleet has lost. So does a channel whose attacher is gone, or attached it under an earlier release.
