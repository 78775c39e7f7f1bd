# A keeper that was cut off pushed to the old endpoint

- **Found by** a model that read the changed promises, at bd7c819.
- **How it showed** (scripted). A reminder went out after `Subscribe` had ended the subscription.
- **Cause.** `Subscribe` gave the first seat up to 3 s, and a keeper that is cut off goes on for 4 s.
- **Fix.** A call that changes or ends an endpoint waits for all three keepers, or for 4 s after the second.
- **Test.** `TestAKeeperThatIsCutOffDoesNotPushToTheOldEndpoint`, seen to fail.
- **Cost.** Such a call takes 4 s while a keeper is down. A push that has begun still arrives.
