# A word on pushes that reached the keepers late, or from an old folder, did the wrong thing

- **Found by** a model acting as tester, in the first version of pushes by device, before any release.
- **How it showed** (real, 2 of 2 each). `subscriptions/old_tablets_empty_endpoint_spares_phone`, `subscriptions/late_unsubscribe_all_spares_later_subscription`, `subscriptions/restored_folder_is_pushed`, `subscriptions/failed_pause_keeps_pushes_after_restart` and `subscriptions/offline_resume_outlasts_restart` lost pushes. `subscriptions/owed_unsubscribe_all_outlasts_subscribe` and `subscriptions/leave_ends_pushes_despite_offline_rejoin` kept ended ones.
- **Cause.** A word was dated when it was sent, and not when the app said it. A later call dropped an earlier debt before the keepers had either. A restored folder trusted its note of their state, and a pause was told although the disk had refused it. And a folder counted as new in each channel by itself.
- **Fix.** The dates of a resume and of an end for the whole key are stored. That end rides on whichever word goes next. A farewell waits until the keepers have its successor. Each `Pause`, `Resume` and recovery tells them again, and changes only a row with the same endpoint. A pause is told only once it is stored.
- **Test.** The seven in `internal/proto/keeper/latewords_test.go`, seen to fail.
- **Then** a slow clock made that end miss (`subscriptions/unsubscribe_all_works_with_wrong_clock`), so it goes by date only once its call has given up. And a farewell's successor now inherits the endpoint that it was to end (`format5_rejoin_keeps_discarded_endpoint`). `TestAnEndForTheKeyNeedsNoClockWhileItsCallWaits` and `TestARejoinKeepsWhatAFarewellKnewOfAnOlderSubscription`, seen to fail.
- **Last,** a refused endpoint dropped a pending one that it had overtaken. That one is now owed again. `TestARefusedEndpointLeavesAPendingOneOwed`, seen to fail.
- **Cost.** A repeated `Pause` or `Resume` takes a round trip. A reinstalled app must end the key's subscriptions in all channels before it subscribes in any.
