# A member could publish its own words with the operator's token

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/member_cannot_publish_with_operators_token.py`).
- **How it showed** (real). An endpoint that ended in `alerts?title=…&click=…` put that title and link on the operator's topic at ntfy.
- **Cause.** Keepers posted to any query, and ntfy takes orders from it.
- **Fix.** Before it posts an unusual query, a keeper asks `v1/health` under the gateway's URL. For ntfy it keeps only `up`, `unifiedpush` and `auth`. A first try refused ntfy's parameters at every gateway, and so silenced a stored `?t=abc` at another kind. A second took no answer to the question for a failed push, and so silenced a gateway that drops unknown requests (`TestAGatewayThatDropsOtherRequestsGetsItsPushes`).
- **Test.** `TestAnEndpointGivesNtfyNoOrdersAndKeepsItsQueryElsewhere`, seen to fail.
- **Cost.** One more request a minute at other gateways whose endpoints have queries. Ciphertext still goes to any topic that the token may write: a keeper cannot tell a device's topic from the operator's, and released apps use any names. A front that hides ntfy's `v1/health` turns the check off.
