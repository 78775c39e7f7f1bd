# A visitor never got messages that turned up after its give-up

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Two given-up messages were kept after all, and a reply followed them. After six visits Cy had neither (real, 3 of 3 runs).
- **Cause.** Only neighbours were asked for given-up IDs. The reply hid them from the heads, and its cite counted as satisfied.
- **Fix.** Each look asks the keepers for those IDs by name, and ends only once what they have is on disk. Their ancestors then show as gaps. What the keepers lack is a [need](../needs-of-a-visitor.md), since it may have come and expired there.
- **Tests.** `TestAClientGetsALateMessageThatIsNoHead` fails without the fix. `gaps/phone_without_links_gets_late_message` passes (real).
- **Cost.** A member that has given messages up pays a second round trip in each look, and sends each keeper up to 256 IDs. Keepers of bd7c819 answer that too.
