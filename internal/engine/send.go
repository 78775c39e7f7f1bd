package engine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/wire"
)

const (
	// The outbox of one channel holds at most this many unconfirmed messages by default, and this many bytes.
	defaultOutboxLimit = 10_000
	outboxBytes        = 16 << 20
	// maxHeads is the most heads that a message cites. One more dep is kept for its author's previous message.
	maxHeads = wire.MaxDeps - 1
	// foldWidth is the most heads that one empty bundle cites: what fits one packet.
	foldWidth = 40
)

// Send writes a message to the outbox. Unless saved is true, the caller waits for the event Saved or
// SendFailed. A key that was used before returns the earlier message.
func (c *Channel) Send(now mono.Time, key string, payload []byte) (id wire.ID, saved bool, err error) {
	if err := c.admit(key, payload); err != nil {
		return wire.ID{}, false, err
	}
	if earlier, ok := c.store.Sent(key); ok && key != "" {
		b, saved := c.outbox.Find(earlier.Ref())
		return earlier, saved || b == nil, nil
	}
	limit := cmp.Or(c.node.config.OutboxLimit, defaultOutboxLimit)
	if messages, bytes := c.outbox.Size(); messages >= limit || bytes+len(payload) > outboxBytes {
		return wire.ID{}, false, fmt.Errorf("%w: the outbox holds %d unconfirmed messages of %d bytes", ErrFull, messages, bytes)
	}
	c.links.Now = now
	c.touch()
	defer c.node.settle()

	deps, err := c.deps()
	if err != nil {
		return wire.ID{}, false, diskError(err)
	}
	var nonce wire.Nonce
	binary.BigEndian.PutUint32(nonce[:], c.links.Rand.Uint32())
	b := wire.NewSolo(c.ID(), c.node.key, nonce, deps, payload)
	if err := c.store.Save(b, key); err != nil {
		return wire.ID{}, false, diskError(err)
	}
	c.outbox.Add(b)
	return b.ID, false, nil
}

func (c *Channel) admit(key string, payload []byte) error {
	switch {
	case c.left:
		return ErrLeft
	case len(payload) > wire.MaxPayload:
		return fmt.Errorf("%w: the payload has %d bytes, and the limit is %d", ErrTooLarge, len(payload), wire.MaxPayload)
	case len(key) > MaxKey:
		return fmt.Errorf("%w: the key has %d bytes, and the limit is %d", ErrTooLarge, len(key), MaxKey)
	}
	return nil
}

// deps returns IDs that cover all that the app can have read, and all that it has sent. Heads that are
// too many are folded into empty bundles first.
func (c *Channel) deps() ([]wire.ID, error) {
	deps := slices.Clone(c.store.DurableHeads())
	for len(deps) > maxHeads {
		width := min(foldWidth, len(deps)-maxHeads+1)
		fold := wire.NewPacked(c.ID(), c.node.key, deps[:width], nil)
		if err := c.publishOnceSynced(fold, false); err != nil {
			return nil, err
		}
		deps = append(deps[width:], fold.ID)
	}
	if last := c.outbox.Last(); last != nil && !c.store.Durable(last.ID) {
		deps = append(deps, last.ID)
	}
	return deps, nil
}

// publishOnceSynced delivers a bundle that this member has made of what it has delivered, and spreads it
// after the next commit.
func (c *Channel) publishOnceSynced(b *wire.Bundle, striped bool) error {
	if c.store.Has(b.ID) {
		return nil
	}
	err := c.graph.Deliver(b)
	if err == nil {
		c.unpublished = append(c.unpublished, made{b, striped})
		c.retryLaterIf(c.graph.Retry())
	}
	return err
}

// SendEphemeral sends a message that is not stored, ordered or repaired.
func (c *Channel) SendEphemeral(now mono.Time, payload []byte) error {
	if c.left {
		return ErrLeft
	}
	if len(payload) > MaxEphemeral {
		return fmt.Errorf("%w: the payload has %d bytes, and the limit is %d", ErrTooLarge, len(payload), MaxEphemeral)
	}
	c.links.Now = now
	defer c.node.settle()
	if !c.ephemerals.Send(&c.links, c.node.key, payload) {
		return ErrBusy
	}
	return nil
}
