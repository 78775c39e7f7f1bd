package mobile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// Listener is implemented by the app. Its methods are called on background threads. Calls of one method
// never overlap, and a slow one delays only itself.
//
// An error from a method, which is an exception in Java, ends the subscription. No later message is
// passed on, so following again from the stored position skips nothing.
type Listener interface {
	// OnMessages takes the next messages in order, at least one.
	OnMessages(page *Page) error
	// OnStatus takes the JSON of [Channel.Status], at once and after each change.
	OnStatus(status string) error
	// OnEphemeral takes an ephemeral message.
	OnEphemeral(message *Ephemeral) error
	// OnEnd says why no more messages follow, unless the reason is Cancel. See [ErrorCode]. Its own error
	// is dropped.
	OnEnd(message string) error
}

// NodeListener is [Listener] for all of a node's channels.
type NodeListener interface {
	// OnMessages takes the next messages, at least one. They may be of several channels, each in order.
	OnMessages(page *Page) error
	// OnChannelError says that one channel cannot go on from its position. If the code is "trimmed" it
	// goes on from start. After any other this subscription passes none of its messages.
	OnChannelError(channel, message, start string) error
	// OnStatus takes the JSON of [Channel.Status] for each channel, at once and after each change.
	OnStatus(status string) error
	// OnEphemeral takes an ephemeral message.
	OnEphemeral(message *Ephemeral) error
	// OnEnd is as in [Listener].
	OnEnd(message string) error
}

// Ephemeral is a message that is not stored. It is an object because Objective-C only borrows the bytes of an
// argument, but gets a copy of those that a method returns.
type Ephemeral struct{ heard skein.Ephemeral }

// Channel returns the ID of its channel.
func (e *Ephemeral) Channel() string { return e.heard.Channel.String() }

// From returns its sender's key.
func (e *Ephemeral) From() string { return e.heard.From.String() }

// Payload returns its bytes.
func (e *Ephemeral) Payload() []byte { return e.heard.Payload }

// Subscription is a running [Channel.Follow] or [Node.Follow].
type Subscription struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

var errCancelled = errors.New("cancelled")

func subscribe() *Subscription {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &Subscription{ctx, cancel}
}

// Cancel ends the subscription. A call of the listener that is under way may still finish.
func (s *Subscription) Cancel() { s.cancel(errCancelled) }

// check ends the subscription if a call of the listener has failed.
func (s *Subscription) check(err error) {
	if err != nil {
		// The app's error is only quoted, so that it cannot pass for one of the node's.
		s.cancel(fmt.Errorf("%w: %s", view.ErrListener, err.Error()))
	}
}

// deliver passes on batches until the subscription ends, and then tells why. It is the only caller of
// onMessages and onEnd, so no messages come after the end.
func (s *Subscription) deliver(batches iter.Seq2[[]skein.Message, error], onMessages func(*Page) error, onEnd func(string) error) {
	for batch, err := range batches {
		if err != nil || s.ctx.Err() != nil {
			s.cancel(err)
			break
		}
		s.check(onMessages(&Page{slices.Clone(batch)}))
	}
	if cause := context.Cause(s.ctx); !errors.Is(cause, errCancelled) {
		_ = onEnd(coded(cause).Error())
	}
}

// Follow passes the listener all that follows a position, and then all that arrives. An empty position is as for [Channel.After].
func (c *Channel) Follow(position string, listener Listener) (*Subscription, error) {
	if listener == nil {
		return nil, null("listener")
	}
	after, err := view.ParsePosition(position)
	if err != nil {
		return nil, coded(err)
	}
	s := subscribe()
	go s.deliver(c.channel.Batches(s.ctx, after), listener.OnMessages, listener.OnEnd)
	go func() {
		for status := range c.channel.Watch(s.ctx) {
			s.check(listener.OnStatus(asJSON(view.ChannelOf(c.channel, status))))
		}
	}()
	go func() {
		for e := range c.channel.Ephemerals(s.ctx) {
			s.check(listener.OnEphemeral(&Ephemeral{e}))
		}
	}()
	return s, nil
}

// Follow is [Channel.Follow] for all channels, those joined later included. positions is a JSON object
// from channel IDs to positions. A channel that is not in it is read from its start.
func (n *Node) Follow(positions string, listener NodeListener) (*Subscription, error) {
	if listener == nil {
		return nil, null("listener")
	}
	var after map[skein.ChannelID]skein.Position
	if err := json.Unmarshal([]byte(positions), &after); err != nil {
		return nil, coded(view.BadRequest(fmt.Errorf("the positions: %w", err)))
	}
	s := subscribe()
	go s.deliver(func(yield func([]skein.Message, error) bool) {
		for batch, err := range n.node.Batches(s.ctx, after) {
			if in, ok := errors.AsType[*skein.ChannelError](err); ok {
				s.check(listener.OnChannelError(in.Channel.String(), coded(err).Error(), in.Start.String()))
			} else if !yield(batch, err) {
				return
			}
		}
	}, listener.OnMessages, listener.OnEnd)
	go func() {
		for c, status := range n.node.Watch(s.ctx) {
			if !status.Left && s.ctx.Err() == nil {
				s.check(listener.OnStatus(asJSON(view.ChannelOf(c, status))))
			}
		}
	}()
	go func() {
		for e := range n.node.Ephemerals(s.ctx) {
			s.check(listener.OnEphemeral(&Ephemeral{e}))
		}
	}()
	return s, nil
}
