# Members that had paused a channel hid the one that was in it

- **Found by** a model acting as tester, at ccc9f58.
- **How it showed.** Of 67 members all but one paused a channel, and stayed online in another. One resumed. In 9 of 30 trials it had no neighbour for over a minute, and in three for over six (real).
- **Cause.** The introducer knew who was awake by address. A node's keep-alives for another channel so kept a paused or departed member awake for 65 minutes, and rosters were drawn from all alike.
- **Fix.** A member that pauses or leaves sends its introducers a withdrawal. Rosters are drawn as before, but one that names such a member begins with one that is awake in the channel, if there is any. It keeps its rank. The packet has the nonce of its last registration, so a stranger cannot forge one, and a late one undoes nothing.
  An earlier introducer ignores the packet, and behaves as before.
- **Tests.** `TestMembersThatHavePausedDoNotHideTheOneThatHasNot` fails without the fix. `gaps/holder_is_found_among_paused_members` passes (real).
- **Cost.** Three packets of 17 bytes to each introducer at a pause, and 8 bytes for each registration there.
- **A fault of the first fix,** found by a model acting as tester. A withdrawn member counted as silent, and a recovery does not hear of silent members. So a restored node no longer waited for a holder that had paused, and a retry posted twice in 4 of 4 runs (real).
  `restores/waits_for_paused_holder` shows that, and passes now. Where four drawn members are all off the channel, one still gives up its place in that roster.
- **Not chosen.** Dialling the whole roll does nothing for a crowd. Asking for rosters faster costs traffic for as long as everybody has paused, and does not scale.
- **Left.** A member still looks awake if all three packets are lost, if it pauses while a registration is unanswered, or if its node is asleep then and wakes later. So do the other channels of a sleeping node that wakes one. Each such member only takes a place in some rosters.
