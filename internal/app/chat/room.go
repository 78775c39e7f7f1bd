package chat

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// Room is one person's chat in one channel.
type Room struct {
	Console
	Channel *skein.Channel
	// Self is the node's key, and Name what the user calls themselves.
	Self skein.Key
	Name string
	// Dir is the node's folder, where a chat notes what it has told the user. If it is empty, the next one tells that again.
	Dir string
	// History is how many stored messages to show first, or all if negative.
	History int
	// Wait bounds each wait: a pipe's for the history and for a recovery, and that for confirmations after the input ends.
	Wait time.Duration
	// Follow keeps the room open after the input ends.
	Follow bool
	// GiveUp gives up each message that is found missing, without asking.
	GiveUp bool
	// Founded means that the channel is new, so that it has no history to wait for.
	Founded bool
	// OwnerKey, unless nil, moderates in place of the node's key.
	OwnerKey ed25519.PrivateKey

	sent, synced bool
	toldOfPast   sync.Once
	// warnedOf is the last lowering, if it met skein.ErrPartial.
	warnedOf *lowering

	mu    sync.Mutex
	shown skein.Position
	last  skein.ID // of the last message from someone else
	// hidden holds the latest messages that were void when their turn came.
	hidden []skein.Message
	own    ownLines
}

// Run sends each line typed and shows each message, until ctx or the input ends. It fails if a line was
// not sent or the output failed, or if a pipe leaves a message unconfirmed or void.
func (r *Room) Run(ctx context.Context) error {
	if r.Interactive {
		r.help()
	}
	r.takeOver()
	ctx, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { r.showStatus(ctx) })
	r.arrive(ctx)
	r.skipHistory()
	var showErr error
	background.Go(func() {
		showErr = r.showMessages(ctx)
		stop()
	})

	err := r.sendLines(ctx)
	r.Restore()
	incomplete := r.linger(ctx)
	interrupted := ctx.Err() != nil
	stop()
	background.Wait()
	if !errors.Is(showErr, context.Canceled) {
		err = errors.Join(err, showErr)
	} else if !interrupted {
		err = errors.Join(err, r.showRest(), incomplete)
	} else if r.History < 0 && !r.Interactive && !r.Follow {
		err = errors.Join(err, errors.New("interrupted, so the history may be incomplete"))
	}
	unconfirmed, void := r.unconfirmed(), r.handOver()
	if !r.Interactive {
		return errors.Join(err, void, unconfirmed)
	}
	if unconfirmed != nil {
		r.Note("%v", unconfirmed)
	}
	return err
}

func (r *Room) help() {
	if r.Note(help); r.Channel.Status().Owner != (skein.Key{}) {
		r.Note(ownedHelp)
	}
}

func (r *Room) describe() {
	v := view.ChannelOf(r.Channel, r.Channel.Status())
	r.Note("%s; %d stored, %d not yet confirmed", v.Summary(), v.Messages, v.Outbox)
	for _, n := range v.Neighbours {
		r.Note("neighbour %s", n.Summary())
	}
}
