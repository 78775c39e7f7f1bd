package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// maxChats is how many chats one user may run at once without naming their folders.
const maxChats = 20

// turnPoll is how often a chat that is starting looks whether the one before it has chosen its folder.
const turnPoll = 10 * time.Millisecond

// enter opens a node, and the channel to chat in: that of the invite, if one is given, or else a stored or a new one.
func (c *chatCommand) enter(ctx context.Context, folders string, inv *skein.Invite) (node *skein.Node, channel *skein.Channel, founded bool, err error) {
	dirs := []string{c.Dir}
	if c.Dir == "" {
		c.sendLeftovers(ctx, folders, inv)
		turn, err := takeTurn(ctx, folders)
		if err != nil {
			return nil, nil, false, err
		}
		defer turn.Close()
		holders, others, _ := c.defaultDirs(folders, inv)
		dirs = slices.Concat(holders, others)
	}
	for _, c.Dir = range dirs {
		if node, err = skein.Open(c.Dir, c.options()); !errors.Is(err, skein.ErrLocked) {
			break
		}
	}
	if errors.Is(err, skein.ErrLocked) {
		err = fmt.Errorf("the folder is in use; close that chat, or give an invite or another --dir: %w", err)
	}
	if err != nil {
		return nil, nil, false, err
	}
	if channel, founded, err = c.join(node, inv); err != nil {
		return nil, nil, false, errors.Join(err, node.Close())
	}
	return node, channel, founded, nil
}

func (c *chatCommand) options() skein.Options {
	return skein.Options{Listen: c.Listen, Advertise: c.Advertise, Proxy: c.Proxy, NoTunnel: c.NoTunnel}
}

// takeTurn waits until no other chat is looking through the default folders. So each sees the channel that the one before
// it has made, and takes no folder for in use that another only looks into.
func takeTurn(ctx context.Context, folders string) (*flock.Flock, error) {
	if err := os.MkdirAll(folders, 0o700); err != nil {
		return nil, err
	}
	turn := flock.New(folders + "/chat.lock")
	if _, err := turn.TryLockContext(ctx, turnPoll); err != nil {
		return nil, fmt.Errorf("waiting for another chat to start: %w", err)
	}
	return turn, nil
}

func (c *chatCommand) join(node *skein.Node, inv *skein.Invite) (channel *skein.Channel, founded bool, err error) {
	if inv == nil {
		if inv, err = c.choose(node); err != nil {
			return nil, false, err
		}
	}
	if founded = inv == nil; founded && c.owner != nil {
		if channel, err = node.CreateOwned("", cmp.Or(c.Channel, "chat"), c.owner, nil); err != nil {
			return nil, false, err
		}
		inv = &skein.Invite{Secret: channel.Invite().Secret}
	} else if founded {
		inv = new(skein.NewInvite(cmp.Or(c.Channel, "chat")))
	}
	_ = inv.AddIntroducers(c.Introducer...) // checked before the folder was made
	var options []skein.JoinOption
	if c.FromNow {
		options = append(options, skein.FromNow())
	}
	if c.GiveUpAfter != nil {
		options = append(options, skein.GiveUpAfter(*c.GiveUpAfter))
	}
	channel, err = node.Join(*inv, options...)
	if err == nil && c.owner != nil && channel.Status().Owner != skein.Key(c.owner.Public().(ed25519.PublicKey)) {
		err = errors.New("--owner-key is not the key of this channel's owner; give a new name with --channel to start another")
	}
	return channel, founded, err
}

// defaultDirs returns the folders to try, in order. The channel that is meant does not depend on which are in use:
// it is the invite's, or that of the first folder with a match. Those that hold it come first, since they may hold
// its unsent lines. Others follow only if opening one cannot make a second channel of its name.
func (c *chatCommand) defaultDirs(folders string, inv *skein.Invite) (holders, others []string, meant []skein.ChannelID) {
	if inv != nil {
		meant = append(meant, inv.Channel())
	}
	for number := 1; number <= maxChats; number++ {
		dir := strings.TrimSuffix(fmt.Sprintf("%s/chat-%d", folders, number), "-1")
		names, err := folder.PeekNames(disk.Peek(dir))
		holds, first := err != nil && len(meant) == 0, len(meant) == 0
		for id, name := range names {
			if first && c.means(skein.ChannelID(id), name) {
				meant = append(meant, skein.ChannelID(id))
			}
			holds = holds || slices.Contains(meant, skein.ChannelID(id))
		}
		if !holds {
			others = append(others, dir)
		} else if holders = append(holders, dir); len(meant) != 1 {
			return holders, nil, meant // opening it says why no channel can be chosen
		}
	}
	if inv == nil && len(holders) > 0 {
		others = nil
	}
	return holders, others, meant
}

func (c *chatCommand) means(id skein.ChannelID, name string) bool {
	return c.Channel == "" || c.Channel == name || c.Channel == id.String()
}

// choose returns an invite to the stored channel that the user means, or nil if the node has none.
func (c *chatCommand) choose(node *skein.Node) (*skein.Invite, error) {
	matches := slices.DeleteFunc(node.Channels(), func(channel *skein.Channel) bool { return !c.means(channel.ID(), channel.Name()) })
	switch len(matches) {
	case 0:
		for _, aside := range node.Status().SetAside {
			if c.means(aside.ID, aside.Name) { // a new channel would pass for it
				return nil, fmt.Errorf("channel %v is set aside; join it again with an invite: %s", aside.ID, aside.Reason)
			}
		}
		return nil, nil
	case 1:
		return &skein.Invite{Secret: matches[0].Invite().Secret}, nil
	}
	var names []string
	for _, channel := range matches {
		names = append(names, fmt.Sprintf("%q (%v)", channel.Name(), channel.ID()))
	}
	return nil, fmt.Errorf("choose a channel with --channel and its name or ID: %s", strings.Join(names, ", "))
}
