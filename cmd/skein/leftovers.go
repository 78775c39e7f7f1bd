package main

import (
	"context"
	"fmt"
	"net"
	"os"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/chat"
)

// sendLeftovers sends the unsent lines that the other default folders have for the channel, within one --wait. A chat that
// ran beside another saved them there, and told the user not to send them again, so no choice of folder may leave them
// behind. It ends before the chat opens its own folder, or each would take the other for a member that has its lines.
func (c *chatCommand) sendLeftovers(ctx context.Context, folders string, inv *skein.Invite) {
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	holders, _, meant := c.defaultDirs(folders, inv)
	for _, dir := range holders[min(1, len(holders)):] {
		c.sendFrom(ctx, folders, dir, meant[0], inv)
	}
}

// sendFrom does that for one folder. A folder that is in use sends its own lines, and one
// that does not open is left for the chat that chooses it to report.
func (c *chatCommand) sendFrom(ctx context.Context, folders, dir string, id skein.ChannelID, inv *skein.Invite) {
	options := c.options()
	options.Listen, options.Advertise = "", ""
	if host, _, err := net.SplitHostPort(c.Listen); err == nil { // the folder keeps its port, which its invites name
		options.Listen = net.JoinHostPort(host, "0")
	}
	turn, err := takeTurn(ctx, folders)
	if err != nil {
		return // the chat's own turn reports it
	}
	defer turn.Close()
	node, err := skein.Open(dir, options)
	if err != nil {
		return
	}
	defer node.Close()
	channel, ok := node.Channel(id)
	if !ok || channel.Status().Owed == 0 {
		return
	}
	_ = turn.Close() // the folder is now really in use
	if inv != nil {
		_, _ = node.Join(*inv) // it only adds whom to dial
	}
	fmt.Fprintf(os.Stderr, "* first sending what an earlier chat saved in %s\n", dir)
	room := chat.Room{Console: chat.Console{Notes: os.Stderr}, Channel: channel, Self: node.Key(), Dir: dir}
	room.SendSaved(ctx)
}
