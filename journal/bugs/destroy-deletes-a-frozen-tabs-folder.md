# A logout lost a frozen tab's message, and left the private key behind

**Found by** a tester, with Chromium.

**What happened.** `destroy` succeeded while a frozen tab had the folder open with a saved message. When that tab thawed, it made the folder again with the account's key.

**The cause.** `destroy` asked only for the leader's lock, which a tab gives up when it is frozen.

**The fix.** Each open node holds a shared lock for its folder, frozen or not, and `destroy` needs that exclusively. So it fails with `locked`, as the manual says.

**Tests.** `TestWebDestroySparesAFrozenTabsFolder`, and `cases/browser/destroy_spares_a_frozen_tabs_folder.py`.
