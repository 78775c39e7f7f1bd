package main

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/chat"
)

// openLeftovers opens those of holders that have unsent lines for the channel of own. A chat that ran beside another
// saved them there, and told the user not to send them again, so no choice of folder may leave them behind.
// A folder that is in use sends its own, and one that does not open is left for the chat that chooses it to report.
func (c *chatCommand) openLeftovers(holders []string, own seat) (leftovers []seat) {
	var options skein.Options
	if host, _, err := net.SplitHostPort(c.Listen); err == nil {
		options.Listen = net.JoinHostPort(host, "0")
	}
	for _, dir := range holders {
		node, err := skein.Open(dir, options)
		if err != nil {
			continue
		}
		if channel, ok := node.Channel(own.channel.ID()); ok && channel.Status().Outbox > 0 {
			_, _ = node.Join(own.channel.Invite()) // only adds whom to dial
			leftovers = append(leftovers, seat{dir: dir, node: node, channel: channel})
		} else {
			_ = node.Close() // nothing was written
		}
	}
	return leftovers
}

// sendLeftovers closes each folder once its lines are confirmed. finish closes the rest, when they have had patience.
func sendLeftovers(ctx context.Context, console chat.Console, leftovers []seat, patience time.Duration) (finish func() error) {
	ctx, stop := context.WithCancel(ctx)
	deadline := time.Now().Add(patience)
	var sending sync.WaitGroup
	errs := make([]error, len(leftovers))
	for i, s := range leftovers {
		console.Note("also sending what an earlier chat saved in %s", s.dir)
		sending.Go(func() {
			for status := range s.channel.Watch(ctx) {
				if status.Outbox == 0 {
					break
				}
			}
			errs[i] = s.node.Close()
		})
	}
	return func() error {
		defer stop()
		defer time.AfterFunc(time.Until(deadline), stop).Stop()
		sending.Wait()
		return errors.Join(errs...)
	}
}
