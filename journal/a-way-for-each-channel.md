# A way for each channel

A node decided once, by any packet, that its network worked. Five cases on real nodes showed a channel that was dead for that reason.

## What counts

A channel is served fully by two of its keepers, or by an introducer if it has none, and partly by any one server. A node takes a tunnel that serves some channel better than UDP does, and leaves it once none gains by it.
Demanding full service would have kept a node out of the only tunnel that works while two keepers are down.

## What starts a search

| Option | Result |
| --- | --- |
| Count unanswered packets for each server | Not built. A newcomer calls no keeper until it has the list, and short packets pass a filter. |
| Probe at intervals | Not built. Every idle phone would pay for it. |
| Ask the channels, every 2 s in which the node sends | Taken. One is in trouble if its visit is stuck, if it has neighbours and stays behind, if its messages stay unconfirmed, or if it is alone and no introducer answers. |

Overload looks like trouble too, so the pause after a search in vain doubles from 5 s to 2 minutes. A long catch-up costs a probe of 1.1 KB to each server at those pauses.

## Which packets the tunnel takes

Sending private addresses only over UDP would end tunnels within private networks. Sending both ways for good would let a server answer the copy that came first, on a way whose answers are dropped.
So a private address gets both until it answers, and then the way on which it did. UDP wins if it answers on both.
