# A newer ntfy took a member's orders again

- **Found by** a model that read ntfy's source, at aa13b6f9 (`cases/pushes/endpoint_query_cannot_control_ntfy.py`).
- **How it showed** (real keepers, a mock gateway). Since 2.31, ntfy's `v1/health` has a second field. Keepers took it for another gateway, and posted a member's `title`, `click` and `email` with the operator's token.
- **Cause.** [The first fix](member-publishes-with-operators-token.md) recognised ntfy by the bytes of that answer, and passed the whole query to every gateway that it did not recognise. So it failed open.
- **Fix.** Keepers ask the gateway nothing. They pass on `up`, `unifiedpush`, `auth` and `token`, and whatever `--push-param` names. A 404 or 410 for a shortened endpoint no longer ends its subscription, so an operator who adds the flag late loses none.
- **Rejected,** by argument.
  - Parsing the answer as JSON is still a fingerprint, and a proxy can hide the page.
  - A list of forbidden parameters goes out of date with each release of each gateway.
  - Posting the whole query without the token keeps `?t=abc` working by default. But the keepers' addresses are exempt from the gateway's rate limit, so a member could still send mail in bulk.
- **Tests.** `TestNoGatewayGetsAParameterThatIsNotListed` was seen to fail on the old code. `TestAParameterThatWasLeftOutEndsNoSubscription` checks the second half.
- **Cost.** A gateway that identifies devices by another parameter needs the flag. That cannot be avoided: `?t=abc` is a token at one gateway and a title at ntfy. So `format5_upgrade_mutes_endpoint_with_query` now upgrades with `--push-param t`.
