package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// maxChats is how many chats one user may run at once without naming their folders.
const maxChats = 20

type chatCommand struct {
	Invite     []string      `arg:"" optional:"" help:"An invite to join. Spaces in it do no harm."`
	InviteFile string        `type:"existingfile" placeholder:"FILE" help:"Read the invite from a file."`
	Name       string        `default:"${user}" placeholder:"NAME" help:"What to call you (default: your login name)."`
	Channel    string        `placeholder:"NAME" help:"Open the channel with this name or ID, or create one of this name."`
	Introducer []string      `placeholder:"HOST:PORT" help:"An introducer through which members meet, by address or DNS name. On one network none is needed."`
	Dir        string        `type:"path" placeholder:"DIR" help:"The folder for your key and messages (default: ${folders}/chat, or chat-2 and so on while that is in use)."`
	Listen     string        `placeholder:"HOST:PORT" help:"The UDP address for other members (default: all interfaces, and the port used last)."`
	Advertise  string        `placeholder:"HOST:PORT" help:"An address at which anybody can reach you, such as a port that a router maps to --listen."`
	FromNow    bool          `help:"When joining, skip the channel's history."`
	History    int           `default:"100" placeholder:"N" help:"Show this many stored messages first, or all with --history=-1 (default: ${default})."`
	Wait       time.Duration `default:"30s" placeholder:"TIME" help:"Wait this long at most for the history before a pipe is read, for a restored folder to take its lines, and for confirmations after the input ends (default: ${default})."`
	GiveUp     bool          `help:"Give up messages that no member in reach holds, and show those that wait for them. In a pipe, also give up a recovery after --wait."`
	Follow     bool          `short:"f" help:"Keep showing messages after the input ends."`
}

func (*chatCommand) Help() string {
	return `With no invite this reopens your channel, or creates one, and prints an invite to pass on.

    skein chat --name ann                   in one terminal
    skein chat --name bob INVITE            in another
    echo "build passed" | skein chat INVITE
    skein chat --follow INVITE </dev/null | grep urgent

Each line of input is a message. Messages go to standard output and all else to standard error. From a pipe, the exit status is 0 only if other members confirmed every line that was read.`
}

func (c *chatCommand) Run(ctx context.Context, parsed *kong.Context) (err error) {
	inv, err := c.invite()
	if err != nil {
		return err
	}
	if err := new(skein.Invite).AddIntroducers(c.Introducer...); err != nil {
		return fmt.Errorf("--introducer: %w", err)
	}
	joining := inv != nil
	node, inv, err := c.open(parsed.Model.Vars()["folders"], inv)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	_ = inv.AddIntroducers(c.Introducer...) // checked above, before the folder was made
	var options []skein.JoinOption
	if c.FromNow {
		options = append(options, skein.FromNow())
	}
	_, known := node.Channel(inv.Channel())
	channel, err := node.Join(*inv, options...)
	if err != nil {
		return err
	}

	console, err := chat.Standard()
	if err != nil {
		return err
	}
	defer console.Restore()
	console.Note("in %q, with your key and messages in %s", channel.Name(), c.Dir)
	for _, aside := range node.Status().SetAside {
		console.Note("channel %v is set aside: %s", aside.ID, chat.Printable(aside.Reason))
	}
	if !joining {
		console.Note("others join with:\n\n  skein chat %v\n", channel.Invite())
	}
	room := chat.Room{
		Console: console, Channel: channel, Self: node.Key(), Name: c.Name,
		History: c.History, Wait: c.Wait, Follow: c.Follow, GiveUp: c.GiveUp, Founded: !joining && !known,
	}
	return room.Run(ctx)
}

// invite returns the invite that the user gave, or nil.
func (c *chatCommand) invite() (*skein.Invite, error) {
	if len(c.Invite) == 0 && c.InviteFile == "" {
		return nil, nil
	}
	if c.Channel != "" {
		return nil, errors.New("give an invite or --channel, not both")
	}
	text := strings.Join(c.Invite, " ")
	if c.InviteFile != "" {
		file, err := readText(c.InviteFile)
		if err != nil {
			return nil, err
		}
		text += file
	}
	inv, err := skein.ParseInvite(text)
	return &inv, err
}

// open returns a node, and the invite of the channel to chat in: the one given, a stored one or a new one.
func (c *chatCommand) open(folders string, given *skein.Invite) (*skein.Node, *skein.Invite, error) {
	options, dirs := skein.Options{Listen: c.Listen, Advertise: c.Advertise}, []string{c.Dir}
	if c.Dir == "" {
		dirs[0] = folders + "/chat"
		for next := 2; next <= maxChats; next++ {
			dirs = append(dirs, fmt.Sprintf("%s/chat-%d", folders, next))
		}
	}
	var inUse error
	var free []string
	for _, c.Dir = range dirs {
		if _, err := os.Stat(c.Dir); given == nil && errors.Is(err, fs.ErrNotExist) {
			free = append(free, c.Dir)
			continue
		}
		node, err := skein.Open(c.Dir, options)
		if errors.Is(err, skein.ErrLocked) {
			if given != nil || len(dirs) == 1 || c.mayBeIn(c.Dir) {
				inUse = cmp.Or(inUse, err)
			}
			continue
		} else if err != nil || given != nil {
			return node, given, err
		}
		inv, err := c.choose(node)
		if inv != nil {
			return node, inv, nil
		}
		if err = errors.Join(err, node.Close()); err != nil {
			return nil, nil, err
		}
		free = append(free, c.Dir)
	}
	// A new channel would pass for the one that is meant.
	if inUse != nil || len(free) == 0 {
		return nil, nil, fmt.Errorf("the folder is in use; close that chat, or give an invite or another --dir: %w", cmp.Or(inUse, skein.ErrLocked))
	}
	c.Dir = free[0]
	node, err := skein.Open(c.Dir, options)
	return node, new(skein.NewInvite(cmp.Or(c.Channel, "chat"))), err
}

func (c *chatCommand) means(id skein.ChannelID, name string) bool {
	return c.Channel == "" || c.Channel == name || c.Channel == id.String()
}

// mayBeIn reports whether a folder that another chat is using may hold the channel that the user means.
func (c *chatCommand) mayBeIn(dir string) bool {
	names, err := folder.PeekNames(disk.Peek(dir))
	for id, name := range names {
		if c.means(skein.ChannelID(id), name) {
			return true
		}
	}
	return err != nil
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
