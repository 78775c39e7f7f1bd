package skein

import (
	"context"
	"iter"
	"slices"

	"kestrel.example/skein/internal/base/mono"
)

// ephemeralQueue is how many ephemeral messages wait for a slow reader before newer ones are dropped.
const ephemeralQueue = 64

// Ephemeral is a message that is not stored, ordered or repaired, such as "typing" or "online".
type Ephemeral struct {
	From    Key
	Payload []byte
	Channel ChannelID
}

// SendEphemeral offers a payload of at most [MaxEphemeral] bytes to the members who are online now. Any
// of them may miss it.
func (c *Channel) SendEphemeral(payload []byte) error {
	return c.with(func(now mono.Time) error { return c.inner.SendEphemeral(now, payload) })
}

// Ephemerals yields the ephemeral messages of other members that arrive while it runs. A reader that
// falls behind misses some. It ends with ctx or the channel.
func (c *Channel) Ephemerals(ctx context.Context) iter.Seq[Ephemeral] {
	return c.node.overhear(ctx, &c.listeners, c.done)
}

// Ephemerals is [Channel.Ephemerals] for all of the node's channels. It ends with ctx or the node.
func (n *Node) Ephemerals(ctx context.Context) iter.Seq[Ephemeral] {
	return n.overhear(ctx, &n.listeners, n.done)
}

// listeners holds the queue of each reader of ephemeral messages. The node's mutex guards it.
type listeners []chan Ephemeral

func (l listeners) offer(e Ephemeral) {
	for _, queue := range l {
		select {
		case queue <- Ephemeral{e.From, slices.Clone(e.Payload), e.Channel}:
		default:
		}
	}
}

func (n *Node) overhear(ctx context.Context, among *listeners, done <-chan struct{}) iter.Seq[Ephemeral] {
	return func(yield func(Ephemeral) bool) {
		queue := make(chan Ephemeral, ephemeralQueue)
		n.mu.Lock()
		*among = append(*among, queue)
		n.mu.Unlock()
		defer func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			*among = slices.DeleteFunc(*among, func(other chan Ephemeral) bool { return other == queue })
		}()
		for {
			select {
			case e := <-queue:
				if !yield(e) {
					return
				}
			case <-ctx.Done():
				return
			case <-done:
				return
			}
		}
	}
}
