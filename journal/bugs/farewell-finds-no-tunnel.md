# A farewell found no tunnel

- **Found by** a model acting as tester, at 027ec258 (`cases/subscriptions/discard_in_tunnel_ends_pushes.py`).
- **How it showed** (real). Where UDP was blocked and only the channel's introducer served tunnels, pushes outlasted a `Discard`.
- **Cause.** The node forgot the channel's introducers with the channel.
- **Fix.** A farewell stores them, and their tunnels are tried while it is on its way.
- **Test.** `TestAFarewellGoesThroughItsChannelsTunnel`, seen to fail.
- **Cost.** The folder names them until the keepers have answered.
