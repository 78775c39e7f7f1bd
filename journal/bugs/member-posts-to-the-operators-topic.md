# A member could have keepers post to the operator's own topic

- **Found by** a tester, which was a model. [We had argued](../old-suspects.md#pushes-to-the-operators-own-topic) that no rule could tell a device's topic from the operator's.
- **How it showed** (real). With a token that may write to all of ntfy's topics, an endpoint that ended in `/alerts` put ciphertext there at each message.
- **Cause.** Keepers showed the token with any endpoint under the gateway's URL.
- **Fix.** The manual has since said that ntfy's push topics are `up*`. So at ntfy the token goes only with those. Any other topic gets the post as from a stranger, which is no more than the member could do itself.
  To refuse such endpoints would have silenced apps with other names at an ntfy that is open to all.
- **How a keeper knows ntfy.** It asks for `v1/health`, and looks for the field `healthy`, whatever its value and whatever else is there. [An earlier guard](member-publishes-with-operators-token.md) compared the whole page, and so missed a newer release.
  It asks only for a topic with another name, remembers a yes for good, and asks again after a minute or after any failed post.
- **Tests.** `TestNothingIsPostedToTheOperatorsOwnTopic` and `TestAnOutageDoesNotHideNtfy`, and the case `pushes/member_cannot_post_to_operators_topic` on the real ntfy. All failed without the fix.
- **Cost.** A gateway of another make that has a token gets one more request a minute. An operator whose ntfy needs the token for push topics with other names loses those pushes, and the keeper's status says why.
- **Left.** A topic such as `updates` counts as a push topic. A proxy that hides `v1/health` turns the check off. At other gateways only the URL's path and the token's rights confine a member.
