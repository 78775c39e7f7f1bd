// Package mobile is Skein for Android and iOS, in the types that gomobile can bind:
//
//	gomobile bind -target android kestrel.example/skein/mobile
//
// IDs, keys, positions and invites are strings. Calls that wait must not be made on the UI thread.
// Package skein documents the behaviour.
package mobile

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// Node is one member. Keep one for the life of the app.
type Node struct{ node *skein.Node }

// Open starts a node on a private folder. listen is a UDP address, and is usually empty.
func Open(dir, listen string) (*Node, error) {
	node, err := skein.Open(dir, skein.Options{Listen: listen})
	if err != nil {
		return nil, coded(err)
	}
	return &Node{node}, nil
}

// Close stops the node.
func (n *Node) Close() error { return coded(n.node.Close()) }

// Key returns the Author of this node's messages.
func (n *Node) Key() string { return n.node.Key().String() }

// SetMetered says that data or battery is dear.
func (n *Node) SetMetered(metered bool) { n.node.SetMetered(metered) }

// Sleep goes silent until Wake.
func (n *Node) Sleep() { n.node.Sleep() }

// Wake reconnects and catches up.
func (n *Node) Wake() { n.node.Wake() }

// NetworkChanged says that the phone has moved to another network.
func (n *Node) NetworkChanged() { n.node.NetworkChanged() }

// Create starts a channel. introducers holds "ip:port" addresses, separated by commas or spaces.
func (n *Node) Create(name, introducers string) (*Channel, error) {
	inv := skein.NewInvite(name)
	for _, text := range strings.Fields(strings.ReplaceAll(introducers, ",", " ")) {
		addr, err := netip.ParseAddrPort(text)
		if err != nil {
			return nil, badInput(fmt.Errorf("introducer %q: %w", text, err))
		}
		inv.Introducers = append(inv.Introducers, addr)
	}
	return wrap(n.node.Join(inv))
}

// Join enters the channel of an invite. With fromNow, a newcomer skips the history.
func (n *Node) Join(invite string, fromNow bool) (*Channel, error) {
	inv, err := skein.ParseInvite(invite)
	if err != nil {
		return nil, coded(err)
	}
	if fromNow {
		return wrap(n.node.Join(inv, skein.FromNow()))
	}
	return wrap(n.node.Join(inv))
}

// Channels returns the channels that the node is in.
func (n *Node) Channels() *ChannelList { return &ChannelList{n.node.Channels()} }

// ChannelList is a list of channels.
type ChannelList struct{ channels []*skein.Channel }

// Len returns the number of channels.
func (l *ChannelList) Len() int { return len(l.channels) }

// Get returns the channel at an index, or nil.
func (l *ChannelList) Get(index int) *Channel {
	if index < 0 || index >= len(l.channels) {
		return nil
	}
	return &Channel{l.channels[index]}
}

// Channel is a node's membership of one channel.
type Channel struct{ channel *skein.Channel }

func wrap(c *skein.Channel, err error) (*Channel, error) {
	if err != nil {
		return nil, coded(err)
	}
	return &Channel{c}, nil
}

// ID returns the channel's ID, the same on every member.
func (c *Channel) ID() string { return c.channel.ID().String() }

// Name returns the channel's name.
func (c *Channel) Name() string { return c.channel.Name() }

// Invite returns the text with which others join.
func (c *Channel) Invite() (string, error) {
	invite, err := view.Invite(c.channel)
	return invite, coded(err)
}

// Leave quits the channel and deletes this node's copy of it.
func (c *Channel) Leave() error { return coded(c.channel.Leave()) }

// SetRetention bounds the history kept, by bytes of disk and by age. Zero means no limit.
func (n *Node) SetRetention(c *Channel, bytes, seconds int64) error {
	retain, err := view.Retain(bytes, seconds)
	if err != nil {
		return coded(err)
	}
	_, err = n.node.Join(skein.Invite{Secret: c.channel.Invite().Secret}, retain)
	return coded(err)
}

// Send returns the message's ID once it is on disk. A repeat of a key that is not empty sends nothing.
func (c *Channel) Send(key string, payload []byte) (string, error) {
	id, err := c.channel.Send(context.Background(), key, payload)
	if err != nil {
		return "", coded(err)
	}
	return id.String(), nil
}

// SendEphemeral offers a payload to the members who are online now.
func (c *Channel) SendEphemeral(payload []byte) error { return coded(c.channel.SendEphemeral(payload)) }

// State returns "unknown", "saved" or "confirmed". It first waits up to waitMillis for confirmation.
func (c *Channel) State(id string, waitMillis int32) (string, error) {
	parsed, err := skein.ParseID(id)
	if err != nil {
		return "", badInput(err)
	}
	state, err := view.State(context.Background(), c.channel, parsed, time.Duration(waitMillis)*time.Millisecond)
	return state, coded(err)
}

// Status returns the channel's status, as the JSON that the HTTP API calls Channel.
func (c *Channel) Status() string { return c.describe(c.channel.Status()) }

func (c *Channel) describe(s skein.Status) string {
	text, _ := json.Marshal(view.ChannelOf(c.channel, s)) // strings and numbers always encode
	return string(text)
}

// coded starts an error's text with its code and a colon, since only the text crosses to Java and Swift.
func coded(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", view.Code(err), err)
}

func badInput(err error) error { return coded(fmt.Errorf("%w: %w", view.ErrBadRequest, err)) }

// ErrorCode returns the code in the message of an error from this package: one of those of the HTTP API,
// such as "full", "busy", "stale_position" or "trimmed".
func ErrorCode(message string) string {
	code, _, _ := strings.Cut(message, ":")
	return code
}
