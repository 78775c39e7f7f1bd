# A new device's empty endpoint ended the other devices' pushes

- **Found by** the model that built pushes by device, as the price of letting a reinstalled app end its lost folder's.
- **How it showed** (scripted). A tablet whose first call was an empty endpoint silenced the phone with the same key. An app does that at each start while its notifications are off.
- **Cause.** A folder that had never subscribed was taken to mean the key's subscriptions.
- **Fix.** A device ends only its own. [No rule serves both](../owed-wishes.md#a-lost-folder-against-a-second-device).
- **Test.** `TestEachDeviceOfAKeyHasItsOwnPushes/it_begins_with_an_end`, seen to fail.
- **Cost.** A reinstalled app's empty endpoint does not end its lost folder's pushes, as it did at bd7c819. So `reinstall_keeps_old_endpoint` is open.
- **Since.** That left no way to end them, so there is `UnsubscribeAll`. `TestAnEndForTheKeyOutlastsTheNextSubscription` and `TestAnEndForTheKeyNeedsNoClockWhileItsCallWaits`, which this fix had deleted, are back with that call. `subscriptions/owed_unsubscribe_all_outlasts_subscribe` and `subscriptions/unsubscribe_all_works_with_wrong_clock` make it too.
