package mobile

import (
	"context"

	"kestrel.example/skein"
)

// Message is one message. Store its Position together with whatever the app does with it.
type Message struct {
	Position, ID, Author string
	Payload              []byte
}

func messageOf(m skein.Message) *Message {
	converted := &Message{ID: m.ID.String(), Author: m.Author.String(), Payload: m.Payload}
	if m.Position != (skein.Position{}) {
		converted.Position = m.Position.String()
	}
	return converted
}

// Page is a list of messages, oldest first.
type Page struct{ messages []skein.Message }

// Len returns the number of messages.
func (p *Page) Len() int { return len(p.messages) }

// Get returns the message at an index, or nil.
func (p *Page) Get(index int) *Message {
	if index < 0 || index >= len(p.messages) {
		return nil
	}
	return messageOf(p.messages[index])
}

func page(read func(skein.Position, int) ([]skein.Message, error), position string, limit int) (*Page, error) {
	parsed, err := skein.ParsePosition(position)
	if err != nil {
		return nil, badInput(err)
	}
	messages, err := read(parsed, limit)
	if err != nil {
		return nil, coded(err)
	}
	return &Page{messages}, nil
}

// After returns up to limit messages that follow a position. An empty position is the start.
func (c *Channel) After(position string, limit int) (*Page, error) {
	return page(c.channel.After, position, limit)
}

// Before returns up to limit messages that precede the one at a position.
func (c *Channel) Before(position string, limit int) (*Page, error) {
	return page(c.channel.Before, position, limit)
}

// Latest returns the last limit messages.
func (c *Channel) Latest(limit int) (*Page, error) {
	return page(func(skein.Position, int) ([]skein.Message, error) { return c.channel.Latest(limit) }, "", limit)
}

// Blocked returns up to limit messages that wait for an earlier one.
func (c *Channel) Blocked(limit int) *Page { return &Page{c.channel.Blocked(limit)} }

// Start returns the position that precedes the oldest message kept.
func (c *Channel) Start() string { return c.channel.Start().String() }

// End returns the position of the newest message.
func (c *Channel) End() string { return c.channel.End().String() }

// Listener is implemented by the app. Its methods are called on background threads. Calls of one method
// never overlap, and a slow one delays only itself.
type Listener interface {
	// OnMessages takes the next messages in order, at least one.
	OnMessages(page *Page)
	// OnStatus takes the JSON of [Channel.Status], at once and after each change.
	OnStatus(status string)
	// OnEphemeral takes an ephemeral message and its sender's key.
	OnEphemeral(from string, payload []byte)
	// OnEnd says why no more messages follow, unless the reason is Cancel. See [ErrorCode].
	OnEnd(message string)
}

// Subscription is a running [Channel.Follow].
type Subscription struct{ cancel context.CancelFunc }

// Cancel ends the subscription. A call of the listener that is under way may still finish.
func (s *Subscription) Cancel() { s.cancel() }

// Follow passes the listener all that follows a position, and then all that arrives.
func (c *Channel) Follow(position string, listener Listener) (*Subscription, error) {
	after, err := skein.ParsePosition(position)
	if err != nil {
		return nil, badInput(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		for batch, err := range c.channel.Batches(ctx, after) {
			if err == nil {
				listener.OnMessages(&Page{append([]skein.Message(nil), batch...)})
			} else if ctx.Err() == nil {
				listener.OnEnd(coded(err).Error())
			}
		}
	}()
	go func() {
		for status := range c.channel.Watch(ctx) {
			listener.OnStatus(c.describe(status))
		}
	}()
	go func() {
		for e := range c.channel.Ephemerals(ctx) {
			listener.OnEphemeral(e.From.String(), e.Payload)
		}
	}()
	return &Subscription{cancel}, nil
}
