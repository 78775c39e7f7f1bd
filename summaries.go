package skein

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// Summary is what a list of channels shows of one.
type Summary struct {
	Channel ChannelID
	// New counts the messages of other authors that a keeper has and this node's log lacks, without repeats and void or erased ones.
	// Over 100 it may be an estimate. Add the messages in the log that the user has not read.
	New int
	// Mentions holds the newest of those messages that mention this node's key, oldest first. [Preview.Message] fetches one.
	Mentions []ID
	// MoreMentions is true if there may be others: there are over [MaxSummaryMentions], or the keeper has not read the whole
	// backlog yet. It goes on reading, so ask again in a moment.
	MoreMentions bool
	// Newest is the last message to show, as a [Preview] gives it, or nil. It is never void or erased.
	Newest *Message
	// Err says why the channel has no summary, as a preview would. The other fields are then zero, but for Channel.
	Err error
}

// summaryLookBack is how many messages a summary tries in place of one that turns out to be void or erased.
const summaryLookBack = 50

// Summary asks the keepers what is new in the channel, and fetches only its newest message.
func (c *Channel) Summary(ctx context.Context) (Summary, error) {
	s := Summary{Channel: c.ID()}
	reply, err := c.fetchPreview(ctx, preview.Request{Span: preview.Summary, Limit: 1})
	if err != nil {
		s.Err = err
		return s, err
	}
	hidden := func(m Message) bool { return m.Void || m.Erased }
	newest := c.mark(each.Map(reply.Entries, c.entry))
	if len(newest) > 0 && hidden(newest[0]) { // its keeper had yet to hear of the ban or the redaction
		if newest, err = c.Preview().Before(ctx, newest[0].Position, summaryLookBack); err != nil {
			s.Err = err
			return s, err
		}
	}
	if newest = slices.DeleteFunc(newest, hidden); len(newest) > 0 {
		s.Newest = &newest[len(newest)-1]
	}
	s.New, s.MoreMentions = reply.New, !reply.Mentions.Complete
	for _, id := range reply.Mentions.IDs {
		s.Mentions = append(s.Mentions, ID(id))
	}
	return s, nil
}

const (
	// stragglerWait is for how long after another channel's summary has come Summaries waits for the next.
	stragglerWait = 5 * time.Second
	// unmetWait is the least time that it gives a channel which has no sign of keepers to hear of some.
	unmetWait = time.Second
)

var (
	errStraggler = fmt.Errorf("%w: no two of them have answered, although those of other channels have", ErrNoKeepers)
	errUnmet     = fmt.Errorf("%w: the invite names none, and no member has said yet whether the channel has any", ErrNoKeepers)
)

// Summaries returns the [Channel.Summary] of each of [Node.Channels], in that order. It asks for all at once, even while the node
// sleeps. One channel's failure is in its Err, and the call itself fails only with [ErrClosed].
//
// Once some summary has come, and no further one for 5 s, the remaining channels fail with [ErrNoKeepers]. While none has come it
// waits until ctx ends, so set a deadline.
func (n *Node) Summaries(ctx context.Context) ([]Summary, error) {
	channels := n.Channels()
	summaries := make([]Summary, len(channels))
	keptCtx, stopKept := context.WithCancelCause(ctx)
	unmetCtx, stopUnmet := context.WithCancelCause(ctx)
	defer stopKept(nil)
	stragglers := time.AfterFunc(stragglerWait, func() { stopKept(errStraggler) })
	stragglers.Stop()
	defer stragglers.Stop()
	var kept, unmet sync.WaitGroup
	for i, c := range channels {
		if !query(c, (*engine.Channel).KnowsOfKeepers) {
			unmet.Go(func() { summaries[i] = c.summaryUntil(unmetCtx, errUnmet) })
			continue
		}
		kept.Go(func() {
			if summaries[i] = c.summaryUntil(keptCtx, errStraggler); summaries[i].Err == nil {
				stragglers.Reset(stragglerWait)
			}
		})
	}
	unmetUntil := time.Now().Add(unmetWait)
	kept.Wait()
	giveUp := time.AfterFunc(time.Until(unmetUntil), func() { stopUnmet(errUnmet) })
	defer giveUp.Stop()
	unmet.Wait()
	stopUnmet(nil)
	n.driver.Mu.Lock()
	defer n.driver.Mu.Unlock()
	if n.driver.Closed {
		return nil, ErrClosed
	}
	return summaries, nil
}

// summaryUntil fails with cause, and not with an error of the context, if that is why the context has ended.
func (c *Channel) summaryUntil(ctx context.Context, cause error) Summary {
	s, err := c.Summary(ctx)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), cause) {
		s.Err = cause
	}
	return s
}
