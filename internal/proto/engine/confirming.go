package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A restart must not take a confirmation back. So the app sees a message as unconfirmed until a commit has covered the
// note of its receipts. If that commit fails the app is told all the same, since the message is safe with others.

// confirming holds those messages, in the order of their confirmation.
type confirming []*wire.Message

func (all confirming) has(id wire.ID) bool {
	return slices.ContainsFunc(all, func(m *wire.Message) bool { return m.ID == id })
}

// confirmed takes a message that has its receipts.
func (c *Channel) confirmed(id wire.ID) {
	c.unpin(id)
	c.returns.Confirmed(false)
	b := c.store.Confirm(id)
	if b != nil {
		c.confirming = append(c.confirming, &b.Messages[0])
	}
	c.writer.After(func(error) {
		if b != nil {
			c.confirming[0], c.confirming = nil, c.confirming[1:]
		}
		c.emit(Event{Kind: Confirmed, ID: id})
	})
}

// Outbox returns up to limit of the saved, unconfirmed messages whose IDs follow after, in ascending order.
func (c *Channel) Outbox(after wire.ID, limit int) []*wire.Message {
	messages := c.outbox.After(after, limit)
	for _, m := range c.confirming {
		if m.ID.Compare(after) > 0 {
			messages = append(messages, m)
		}
	}
	slices.SortFunc(messages, func(a, b *wire.Message) int { return a.ID.Compare(b.ID) })
	return messages[:min(limit, len(messages))]
}
