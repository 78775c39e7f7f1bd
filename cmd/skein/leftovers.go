package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/chat"
)

// sendLeftovers sends the unsent lines that dir has for a channel. A chat that ran beside another saved them there, and
// told the user not to send them again, so no choice of folder may leave them behind. It ends before the chat opens its
// own folder, or each would take the other for a member that has its lines.
//
// A folder that is in use sends its own, and one that does not open is left for the chat that chooses it to report.
func (c *chatCommand) sendLeftovers(ctx context.Context, dir string, id skein.ChannelID, inv *skein.Invite) {
	node, err := skein.Open(dir, skein.Options{Listen: c.Listen, Advertise: c.Advertise})
	if err != nil {
		return
	}
	defer node.Close()
	channel, ok := node.Channel(id)
	if !ok || channel.Status().Outbox == 0 {
		return
	}
	if inv != nil {
		_, _ = node.Join(*inv) // it only adds whom to dial
	}
	fmt.Fprintf(os.Stderr, "* first sending what an earlier chat saved in %s\n", dir)
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	alone := time.AfterFunc(chat.MeetingSpell, cancel)
	for status := range channel.Watch(ctx) {
		if status.Outbox == 0 {
			return
		}
		if len(status.Neighbours) > 0 {
			alone.Stop()
		}
	}
	fmt.Fprintln(os.Stderr, "* that is not yet confirmed; the next chat tries again")
}
