package skein

import (
	"errors"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/mono"
)

// Channel is a node's membership of one channel. Once the node is closed or has left, methods that
// return an error return [ErrClosed] or [ErrLeft], and the others return zero values.
type Channel struct {
	node *Node
	id   ChannelID
	done chan struct{} // closed once err is set

	// The node's mutex guards the rest.
	inner      *engine.Channel
	err        error
	saving     outcomes
	confirming outcomes
	readable   signal
	changed    signal
	listeners  []chan Ephemeral
}

func newChannel(n *Node, inner *engine.Channel) *Channel {
	return &Channel{node: n, id: inner.ID(), inner: inner, done: make(chan struct{})}
}

// with runs call under the node's mutex, unless the channel has ended.
func (c *Channel) with(call func(now mono.Time) error) error {
	now := c.node.lock()
	defer c.node.unlock(now)
	if err := c.ended(); err != nil {
		return err
	}
	return call(now)
}

func (c *Channel) ended() error {
	if c.err == nil && c.node.closed {
		return ErrClosed
	}
	return c.err
}

// query returns what get finds, or a zero value if the channel has ended.
func query[T any](c *Channel, get func(*engine.Channel) T) (value T) {
	_ = c.with(func(mono.Time) error {
		value = get(c.inner)
		return nil
	})
	return value
}

func (c *Channel) handle(e Event) {
	switch e.Kind {
	case engine.Saved:
		c.saving.settle(e.ID, nil)
	case engine.SendFailed:
		if !errors.Is(e.Err, engine.ErrLeft) { // end tells closing from leaving
			c.saving.settle(e.ID, e.Err)
		}
	case engine.Confirmed:
		c.confirming.settle(e.ID, nil)
	case engine.Readable:
		c.readable.raise()
	case engine.Missing:
		c.node.log.Warn("no reachable member holds a message", "channel", c.id.String(), "id", e.ID.String())
	case engine.Found:
		c.node.log.Info("a missing message turned up", "channel", c.id.String(), "id", e.ID.String())
	case engine.Ephemeral:
		c.offer(e.From, e.Payload)
		return
	}
	c.changed.raise()
}

func (c *Channel) end(err error) {
	c.err = err
	close(c.done)
}

// ID returns the channel's ID, which is the same on every member.
func (c *Channel) ID() ChannelID { return c.id }

// Name returns the name in the invite by which the node joined.
func (c *Channel) Name() string { return query(c, (*engine.Channel).Settings).Name }

// Retention returns the limits set by [Retain].
func (c *Channel) Retention() (bytes int64, age time.Duration) {
	s := query(c, (*engine.Channel).Settings)
	return s.RetainBytes, s.RetainAge
}

// Invite returns an invite with the channel's introducers, and the present addresses of this node and
// of a few other members. An older invite works for as long as any address in it does.
func (c *Channel) Invite() Invite {
	own := c.node.socket.dialAddrs()
	return query(c, func(inner *engine.Channel) Invite {
		var public []netip.AddrPort
		if addr, reachable := c.node.engine.Addr(); reachable {
			public = append(public, addr)
		}
		s := inner.Settings()
		return Invite{
			Secret: s.Secret, Name: s.Name, Introducers: mergeAddrs(s.Introducers),
			Members: mergeAddrs(public, own, inner.Contacts(), s.Members),
		}
	})
}

// Leave quits the channel and deletes this node's copy of it, with any messages that are not yet
// confirmed. Wait for those first if they matter.
func (c *Channel) Leave() error {
	now := c.node.lockDisk()
	defer c.node.unlock(now)
	if err := c.ended(); err != nil {
		return err
	}
	err := c.node.engine.Leave(now, c.id)
	if c.node.engine.Channel(c.id) == nil {
		delete(c.node.channels, c.id)
		c.end(ErrLeft)
		c.node.log.Info("left", "channel", c.id.String())
	}
	return err
}
