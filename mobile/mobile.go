// Package mobile is Skein for Android and iOS, in the types that gomobile can bind:
//
//	gomobile bind -target android -androidapi 21 kestrel.example/skein/mobile
//
// IDs, keys, positions and invites are strings. Calls that wait must not be made on the UI thread.
// Package skein documents the behaviour.
package mobile

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/frugal"
	"kestrel.example/skein/internal/app/view"
	"kestrel.example/skein/internal/store/disk"
)

// In an Android or iOS app the Go runtime is there for Skein.
func init() { frugal.Apply() }

// sendTimeout frees the thread of a Send whose disk hangs. Like any failed send, it may yet be saved.
const sendTimeout = time.Minute

// Node is one member. Keep one for the life of the app.
type Node struct{ node *skein.Node }

// Options are those of [OpenWith]. All may be left as they are.
type Options struct {
	// Listen is a UDP address.
	Listen string
	// Asleep and Metered start the node as Sleep and SetMetered would leave it, before it has sent anything.
	Asleep, Metered bool
	// Proxy is as for SetProxy. NoTunnel keeps the node on UDP even where that is blocked.
	Proxy    string
	NoTunnel bool

	key ed25519.PrivateKey
}

// NewOptions returns the defaults.
func NewOptions() *Options { return new(Options) }

// SetKey takes the 32-byte seed of an Ed25519 key, which one person's devices may share.
func (o *Options) SetKey(seed []byte) error {
	if len(seed) != ed25519.SeedSize {
		return coded(view.BadRequest(fmt.Errorf("the seed has %d bytes, not %d", len(seed), ed25519.SeedSize)))
	}
	o.key = ed25519.NewKeyFromSeed(seed)
	return nil
}

// Open starts a node on a private folder. listen is a UDP address, and is usually empty.
func Open(dir, listen string) (*Node, error) { return OpenWith(dir, &Options{Listen: listen}) }

// OpenWithKey is Open with a key, as for [Options.SetKey].
func OpenWithKey(dir, listen string, seed []byte) (*Node, error) {
	o := &Options{Listen: listen}
	if err := o.SetKey(seed); err != nil {
		return nil, err
	}
	return OpenWith(dir, o)
}

// OpenWith is Open with options.
func OpenWith(dir string, o *Options) (*Node, error) {
	if o == nil {
		return nil, null("options object")
	}
	node, err := skein.Open(dir, skein.Options{Listen: o.Listen, Key: o.key, Asleep: o.Asleep, Metered: o.Metered, Proxy: o.Proxy, NoTunnel: o.NoTunnel})
	if err != nil {
		return nil, coded(err)
	}
	return &Node{node}, nil
}

// NewDevice makes a copy of a node's folder a device of its own. Call it before the first Open of a copy that is to
// run beside its original.
func NewDevice(dir string) error { return coded(skein.NewDevice(dir)) }

// Close stops the node.
func (n *Node) Close() error { return coded(n.node.Close()) }

// Key returns the Author of this node's messages.
func (n *Node) Key() string { return n.node.Key().String() }

// SetMetered says that data or battery is dear.
func (n *Node) SetMetered(metered bool) { n.node.SetMetered(metered) }

// Sleep goes silent until Wake.
func (n *Node) Sleep() { n.node.Sleep() }

// Wake reconnects and catches up, whether or not Sleep came before.
func (n *Node) Wake() { n.node.Wake() }

// NetworkChanged says that the phone has moved to another network.
func (n *Node) NetworkChanged() { n.node.NetworkChanged() }

// Status returns the node's status, as the JSON that the HTTP API calls Node.
func (n *Node) Status() string { return asJSON(view.NodeOf(n.node)) }

// SetDiskBudget bounds the bytes of history in all channels together. Zero means no limit.
func (n *Node) SetDiskBudget(bytes int64) error { return coded(view.SetDiskBudget(n.node, bytes)) }

// ForgetLeft deletes the keys and marks that the node keeps of the channels that it has left.
func (n *Node) ForgetLeft() error { return coded(n.node.ForgetLeft()) }

// Sync is [Channel.Sync] for all channels that are awake.
func (n *Node) Sync(waitMillis int32) error { return within(waitMillis, n.node.Sync) }

// Backup writes the node's folder to a new tar file, while the node runs.
func (n *Node) Backup(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return coded(view.BadRequest(err))
	}
	if err := errors.Join(n.node.Backup(context.Background(), file), file.Sync(), file.Close(), disk.Peek(filepath.Dir(path)).SyncDir(".")); err != nil {
		return coded(errors.Join(err, os.Remove(path)))
	}
	return nil
}

// Create starts a channel. introducers holds each as "host:port", with an address or a DNS name, separated by commas or spaces.
func (n *Node) Create(name, introducers string) (*Channel, error) {
	return n.CreateOnce("", name, introducers)
}

// CreateOnce is Create with an idempotency key: a repeat returns the same channel.
func (n *Node) CreateOnce(key, name, introducers string) (*Channel, error) {
	return wrap(n.node.CreateOnce(key, name, view.Fields(introducers)...))
}

// SetIntroducers sets those that new channels take and all fall back on, until Close. The list is as for Create.
func (n *Node) SetIntroducers(introducers string) error {
	return coded(n.node.SetIntroducers(view.Fields(introducers)...))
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

// Channel returns the channel with an ID.
func (n *Node) Channel(id string) (*Channel, error) {
	parsed, err := parseChannelID(id)
	if err != nil {
		return nil, err
	}
	return wrap(view.Find(n.node, parsed))
}

// Discard quits a channel and deletes it at once, with any messages that are not yet confirmed.
func (n *Node) Discard(id string) error {
	parsed, err := parseChannelID(id)
	if err != nil {
		return err
	}
	return coded(n.node.Discard(parsed))
}

func parseChannelID(text string) (skein.ChannelID, error) {
	id, err := skein.ParseChannelID(text)
	return id, coded(view.BadRequest(err))
}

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

// InviteText is Invite, in a form that throws in Swift.
func (c *Channel) InviteText() (*Text, error) { return boxed(c.Invite()) }

// Leave quits the channel. It deletes this node's copy once all that it has sent is confirmed and a member that
// stays has the log, and lists the channel as leaving until then. Discard deletes at once.
func (c *Channel) Leave() error { return coded(c.channel.Leave()) }

// SetIntroducers replaces the channel's introducers, for every member. The list is as for [Node.Create].
func (c *Channel) SetIntroducers(introducers string) error {
	return coded(c.channel.SetIntroducers(view.Fields(introducers)...))
}

// Pause takes the channel off the network until Resume, across restarts.
func (c *Channel) Pause() error { return coded(c.channel.Pause()) }

// Resume ends Pause.
func (c *Channel) Resume() error { return coded(c.channel.Resume()) }

// Wake connects this one channel although it is paused or the node sleeps, until the next Pause or Sleep.
func (c *Channel) Wake() error { return coded(c.channel.Wake()) }

// Sync returns once the log has all that the neighbours have now, and nothing is missing. With keepers it waits for all
// that is kept instead. It fails after waitMillis.
func (c *Channel) Sync(waitMillis int32) error { return within(waitMillis, c.channel.Sync) }

// GiveUp gives up the messages that the status lists as missing, so that those behind them are delivered.
func (c *Channel) GiveUp() error { return coded(c.channel.GiveUp()) }

// SetRetention bounds the history kept, by bytes of disk and by age. Zero means no limit.
func (n *Node) SetRetention(c *Channel, bytes, seconds int64) error {
	retain, err := view.Retain(bytes, seconds)
	if err != nil {
		return coded(err)
	}
	return n.set(c, retain)
}

// SetGiveUpAfter gives up each message that has been missing for that long, as GiveUp would. Zero means never.
func (n *Node) SetGiveUpAfter(c *Channel, seconds int64) error {
	giveUp, err := view.GiveUpAfter(seconds)
	if err != nil {
		return coded(err)
	}
	return n.set(c, giveUp)
}

func (n *Node) set(c *Channel, option skein.JoinOption) error {
	if c == nil {
		return null("channel")
	}
	secret := c.channel.Invite().Secret
	if err := c.ended(); err != nil {
		return err
	}
	_, err := n.node.Join(skein.Invite{Secret: secret}, option)
	return coded(err)
}

// Send returns the message's ID once it is on disk. A retry with a key that is not empty posts nothing more.
// Swift should call Post.
func (c *Channel) Send(key string, payload []byte) (string, error) {
	id, err := c.Post(key, payload, "")
	if err != nil {
		return "", err
	}
	return id.Value, nil
}

// Post is Send with the IDs that the message answers, separated by commas or spaces. It fails if the
// node lacks one of them, and throws in Swift.
func (c *Channel) Post(key string, payload []byte, answers string) (*Text, error) {
	sent, err := c.Submit(key, payload, answers)
	if err != nil {
		return nil, err
	}
	return &Text{sent.ID}, nil
}

// Sent is the result of [Channel.Submit].
type Sent struct {
	// Post is the same for every retry, also if ID is not.
	ID, Post string
	// AlreadySent is true if the node knew the key, and so sent nothing. If [Channel.State] then says "void", send the text
	// again under a new key.
	AlreadySent bool
}

// Submit is Post with a fuller result.
func (c *Channel) Submit(key string, payload []byte, answers string) (*Sent, error) {
	return c.SendDraft(key, payload, answers, "")
}

// SendDraft is Submit with the keys of up to 32 members to notify, separated by commas or spaces.
func (c *Channel) SendDraft(key string, payload []byte, answers, mentions string) (*Sent, error) {
	members, err := view.ParseKeys(mentions)
	if err != nil {
		return nil, coded(err)
	}
	ids, err := view.ParseIDs(answers)
	if err != nil {
		return nil, coded(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), sendTimeout)
	defer cancel()
	sent, err := c.channel.SendDraft(ctx, skein.Draft{Key: key, Payload: payload, Answers: ids, Mentions: members})
	if err != nil {
		return nil, coded(err)
	}
	return &Sent{sent.ID.String(), sent.Post.String(), sent.AlreadySent}, nil
}

// SendEphemeral offers a payload to the members who are online now.
func (c *Channel) SendEphemeral(payload []byte) error { return coded(c.channel.SendEphemeral(payload)) }

// State returns "unknown", "saved", "confirmed" or "void". It first waits up to waitMillis for confirmation.
func (c *Channel) State(id string, waitMillis int32) (string, error) {
	parsed, err := view.ParseID(id)
	if err != nil {
		return "", coded(err)
	}
	state, err := view.State(context.Background(), c.channel, parsed, time.Duration(waitMillis)*time.Millisecond)
	return state, coded(err)
}

// StateText is State, in a form that throws in Swift.
func (c *Channel) StateText(id string, waitMillis int32) (*Text, error) {
	return boxed(c.State(id, waitMillis))
}

// Status returns the channel's status, as the JSON that the HTTP API calls Channel.
func (c *Channel) Status() string { return asJSON(view.ChannelOf(c.channel, c.channel.Status())) }

// Text holds a string. Swift throws an error only from a method that returns an object or nothing.
type Text struct{ Value string }

func boxed(value string, err error) (*Text, error) {
	if err != nil {
		return nil, err
	}
	return &Text{value}, nil
}

func within(waitMillis int32, call func(context.Context) error) error {
	return coded(view.Within(context.Background(), time.Duration(waitMillis)*time.Millisecond, call))
}

func asJSON(value any) string {
	text, _ := json.Marshal(value) // strings and numbers always encode
	return string(text)
}

// coded starts an error's text with its code and a colon, since only the text crosses to Java and Swift.
func coded(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", view.Code(err), err)
}

// ErrorCode returns the code in the message of an error from this package: one of those of the HTTP API,
// such as "full", "busy", "stale_position" or "trimmed".
func ErrorCode(message string) string {
	code, _, _ := strings.Cut(message, ":")
	return code
}

// null refuses a null argument, since a panic would end the app.
func null(argument string) error {
	return coded(view.BadRequest(errors.New("the " + argument + " is null")))
}
