# A change waited out its hour beside stuck seats

- **Found by** a model, in a recorded run that replaced a keeper while the others were killed and cut off.
- **How it showed** (real). Three keepers were stuck, and `replace` had neither ended nor failed after 8 minutes.
- **Cause.** The command took a stuck seat for one that is filling.
- **Fix.** It fails after 15 s of that, and names `accept-loss`. It waits on while a ready keeper is catching up, which can end the state.
- **Test.** `TestAChangeFailsWhileItsSeatsStayStuck` fails without the fix.
- **Cost.** None.
