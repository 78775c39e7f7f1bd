# A tunnel cut off a channel in the same office

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Once a node had a tunnel for one channel, its messages in a local one did not arrive in 100 s (real).
- **Cause.** The tunnel took every packet, and reaches no private address.
- **Fix.** Whoever answers over UDP is reached there. See [A way for each channel](../a-way-for-each-channel.md).
- **Tests.** `TestAChannelInTheOfficeGoesOnBesideATunnel` fails without the fix. `tunnels/office_channel_goes_on` passes (real).
- **Cost.** A private address gets packets both ways until it answers.
