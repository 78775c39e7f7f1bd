package mobile

import (
	"context"
	"strings"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// Preview reads a channel at its keepers, however far behind the log is, and also while the node sleeps. It gives only kept messages,
// in causal order unless they are marked Late, and without repeats. Nothing enters the log, and later sends follow all that was previewed.
//
// Its positions are good only here. After the code stale_position, call Latest again and drop the posts that you have.
// Each call fails with the code no_keepers after waitMillis, or at once if the channel has no keepers that know previews.
type Preview struct{ preview skein.Preview }

// Preview returns the channel's.
func (c *Channel) Preview() *Preview { return &Preview{c.channel.Preview()} }

func previewPage(read func(context.Context, skein.Position, int) ([]skein.Message, error), position string, limit int, waitMillis int32) (*Page, error) {
	parsed, err := view.ParsePosition(position)
	if err != nil {
		return nil, coded(err)
	}
	var messages []skein.Message
	err = within(waitMillis, func(ctx context.Context) (err error) {
		messages, err = read(ctx, parsed, limit)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Page{messages}, nil
}

// Latest returns the newest limit messages.
func (p *Preview) Latest(limit int, waitMillis int32) (*Page, error) {
	latest := func(ctx context.Context, _ skein.Position, limit int) ([]skein.Message, error) {
		return p.preview.Latest(ctx, limit)
	}
	return previewPage(latest, "", limit, waitMillis)
}

// Before returns up to limit messages that precede the one at a position.
func (p *Preview) Before(position string, limit int, waitMillis int32) (*Page, error) {
	return previewPage(p.preview.Before, position, limit, waitMillis)
}

// After returns up to limit messages that follow a position. An empty position precedes all that the keepers hold.
func (p *Preview) After(position string, limit int, waitMillis int32) (*Page, error) {
	return previewPage(p.preview.After, position, limit, waitMillis)
}

// Next is After that waits for a new message. It returns an empty page if none has come after waitMillis.
func (p *Preview) Next(position string, limit int, waitMillis int32) (*Page, error) {
	return previewPage(p.preview.Next, position, limit, waitMillis)
}

// Message returns the kept message with an ID, or fails with the code not_found.
func (p *Preview) Message(id string, waitMillis int32) (*Message, error) {
	parsed, err := view.ParseID(id)
	if err != nil {
		return nil, coded(err)
	}
	var m skein.Message
	err = within(waitMillis, func(ctx context.Context) (err error) {
		m, err = p.preview.Message(ctx, parsed)
		return err
	})
	if err != nil {
		return nil, err
	}
	return messageOf(m), nil
}

// SkipToNow gives up the backlog between the log and the newest kept messages, and reports it as a gap. The log and the outbox stay.
// The next sync brings about the last 50 messages, and the latest of those that were previewed.
func (c *Channel) SkipToNow(waitMillis int32) error { return within(waitMillis, c.channel.SkipToNow) }

// SetSkipBehind has the node skip by itself whenever it is over that many messages behind its keepers. Zero means never.
func (n *Node) SetSkipBehind(c *Channel, messages int64) error {
	option, err := view.SkipBehind(messages)
	if err != nil {
		return coded(err)
	}
	return n.set(c, option)
}

// Summary is what a list of channels shows of one.
type Summary struct {
	Channel string
	// NewMessages counts the messages of other authors that the keepers have and the log lacks. Over 100 it may be an estimate.
	NewMessages int
	// Mentions holds the IDs of the newest of those that mention this node's key, oldest first, separated by commas. MentionCount
	// counts them. MoreMentions is true if there may be others: there are over 32, or the keeper is still reading the backlog.
	Mentions     string
	MentionCount int
	MoreMentions bool
	// Newest is the last message to show, as a Preview gives it, or nil.
	Newest *Message
	// Code and Error, unless empty, say why the channel has no summary.
	Code, Error string
}

// Summaries is a list with one Summary for each channel.
type Summaries struct{ summaries []skein.Summary }

// Len returns the number of channels.
func (s *Summaries) Len() int { return len(s.summaries) }

// Get returns the summary at an index, or nil.
func (s *Summaries) Get(index int) *Summary {
	if index < 0 || index >= len(s.summaries) {
		return nil
	}
	one := s.summaries[index]
	out := &Summary{Channel: one.Channel.String(), NewMessages: one.New}
	out.Mentions, out.MentionCount, out.MoreMentions = strings.Join(view.IDTexts(one.Mentions), ","), len(one.Mentions), one.MoreMentions
	if one.Newest != nil {
		out.Newest = messageOf(*one.Newest)
	}
	if one.Err != nil {
		out.Code, out.Error = view.Code(one.Err), one.Err.Error()
	}
	return out
}

// Summaries asks the keepers what is new in each channel, without fetching any backlog. It waits up to waitMillis for the slowest.
func (n *Node) Summaries(waitMillis int32) (*Summaries, error) {
	var all []skein.Summary
	err := within(waitMillis, func(ctx context.Context) (err error) {
		all, err = n.node.Summaries(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Summaries{all}, nil
}
