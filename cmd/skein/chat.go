package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/app/view"
)

type chatCommand struct {
	Invite      []string       `arg:"" optional:"" help:"An invite to join. Spaces in it do no harm."`
	InviteFile  string         `type:"existingfile" placeholder:"FILE" help:"Read the invite from a file."`
	Name        string         `default:"${user}" placeholder:"NAME" help:"What to call you (default: your login name)."`
	Channel     string         `placeholder:"NAME" help:"Open the channel with this name or ID, or create one of this name."`
	Introducer  []string       `placeholder:"HOST:PORT" help:"An introducer through which members meet, by address or DNS name. On one network none is needed."`
	Dir         string         `type:"path" placeholder:"DIR" help:"The folder for your key and messages (default: ${folders}/chat, or chat-2 and so on while that is in use)."`
	Listen      string         `placeholder:"HOST:PORT" help:"The UDP address for other members (default: all interfaces, and the port used last)."`
	Advertise   string         `placeholder:"HOST:PORT" help:"An address at which anybody can reach you, such as a port that a router maps to --listen."`
	FromNow     bool           `help:"When joining, skip the channel's history."`
	History     int            `default:"100" placeholder:"N" help:"Show this many stored messages first, or all with --history=-1 (default: ${default})."`
	Wait        time.Duration  `default:"30s" placeholder:"TIME" help:"Wait this long at most for the history before a pipe is read, for a restored folder to take its lines, and for confirmations after the input ends (default: ${default})."`
	GiveUp      bool           `help:"Give up messages that no member in reach holds, and show those that wait for them. In a pipe, also give up a recovery after --wait."`
	GiveUpAfter *time.Duration `placeholder:"TIME" help:"Give up each message that has been missing for this long. The channel keeps this setting, and 0 ends it."`
	OwnerKey    string         `type:"existingfile" placeholder:"FILE" help:"An Ed25519 private key in PEM. A new channel gets roles, with this key as its owner, and commands such as /role use it."`
	Follow      bool           `short:"f" help:"Keep showing messages after the input ends."`
	wayFlags

	owner ed25519.PrivateKey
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
	if c.GiveUpAfter != nil && *c.GiveUpAfter < 0 {
		return errors.New("--give-up-after is negative")
	}
	if err := new(skein.Invite).AddIntroducers(c.Introducer...); err != nil {
		return fmt.Errorf("--introducer: %w", err)
	}
	if c.OwnerKey != "" {
		if c.owner, err = readKey(c.OwnerKey); err != nil {
			return err
		}
	}
	node, channel, founded, err := c.enter(ctx, parsed.Model.Vars()["folders"], inv)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()

	console, err := chat.Standard()
	if err != nil {
		return err
	}
	defer console.Restore()
	console.Note("in %q, with your key and messages in %s", channel.Name(), c.Dir)
	for _, aside := range node.Status().SetAside {
		console.Note("channel %v is set aside: %s", aside.ID, chat.Printable(aside.Reason))
	}
	if inv == nil {
		if text, err := view.Invite(channel); err == nil {
			console.Note("others join with:\n\n  skein chat %s\n", text)
		}
	}
	room := chat.Room{
		Console: console, Channel: channel, Self: node.Key(), Name: c.Name, Dir: c.Dir,
		History: c.History, Wait: c.Wait, Follow: c.Follow, GiveUp: c.GiveUp, Founded: founded, OwnerKey: c.owner,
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
