package engine

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Config is all that a node takes from its surroundings.
type Config struct {
	FS    disk.FS
	Rand  *rand.ChaCha8
	Codec wire.Codec
	Out   Output
	// Wall dates history and messages, and shows that the machine has slept. Nothing else reads it.
	Wall func() time.Time
	// Steady is a clock that nobody sets and that runs on in sleep, so that retention can tell when Wall is set.
	// If it is nil, the time of the inputs serves.
	Steady func() time.Duration
	// Boot, unless empty, names the machine's present boot, through which Steady runs on.
	Boot string
	// Birth, if set, returns what tells the folder from a plain copy of it, or 0.
	Birth func() int64
	// KeyBirth is the folder's [folder.KeyBirth] from before this start.
	KeyBirth int64
	// Reserve, if set, lets retention work on a full disk.
	Reserve store.Reserve
	// Journal, if set, makes most commits one sync. FS must be it, or a layer on it.
	Journal disk.Journal
	// Syncs, if set, counts the syncs that the disk has ended. A keeper tells a long commit from a hung one by it.
	Syncs func() uint64
	// WriteBehind is that of [store.Options].
	WriteBehind func(fsys disk.FS, suffix string) disk.FS
	// Synced is true if [folder.Settle] has just succeeded.
	Synced bool
	// OnDemand has a keeper's node start with no channel open: see [Node.OpenRest]. [folder.SettleNode] is then enough for Synced.
	OnDemand bool
	// Key is stored if the folder has none, and must match if it has one. If both lack one, a new one is made.
	Key ed25519.PrivateKey
	// NoCarriers makes the node publish all its messages itself, and carry nobody else's.
	NoCarriers bool
	// Server says that the node is always on, public and has a fast line. It then takes a place in the crew of each channel.
	Server bool
	// OutboxLimit is the most unconfirmed messages in a channel, or 0 for the default.
	OutboxLimit int
	// Asleep and Metered start the node as Sleep and SetMetered would leave it, before it has sent anything.
	Asleep, Metered bool
	// Suite is link.Secure if it is nil. Only a simulation may set another.
	Suite link.Suite
	// Established, if set, returns the joins that an owned channel starts with, or nil. Only a simulation may set it.
	Established func(wire.ChannelID) *policy.Shared
	// Addition, if set, makes the node a later version. Only a test may set it.
	Addition Addition
	// Advertise, if valid, is an address at which anybody can reach the node.
	Advertise netip.AddrPort
	// OnIntroducers, if set, is called when what the Directory describes may have changed, or a channel may have woken. It must not call the node.
	OnIntroducers func()
	// OnTickets, if set, is called when [Node.ExportTickets] is worth calling again: at once if urgent. It must not call the node.
	OnTickets func(urgent bool)
	// OnTouched, if set, is told of each channel that an input may have changed. It must not call the node.
	OnTouched func(wire.ChannelID)
	// Opened, if set, returns the time once a start has read the folder. The channels' waits then count from there.
	Opened func() mono.Time
	// Offload, if set, takes long computations: see FinishJob. It must not call the node. Without it they end with the input that began them.
	Offload func(offload.Job)
	// Gateway, if set, takes a keeper's pushes.
	Gateway push.Gateway
	// AuditLooks, if set, is told of each look that a keeper's board has answered otherwise than the handler would. It is for tests, and doubles the cost of a look.
	AuditLooks func(error)
	// AuditSkips, if set, is told when SkipBehind begins a skip in a channel. It must not call the node. It is for tests.
	AuditSkips func(wire.ChannelID)
	// OnCall, if set, is told of each call that a keeper's own endpoint takes, and whether the board has answered it. The simulator charges for them.
	OnCall func(byBoard bool)
	// Sheds, if set, chooses the calls that a keeper's own endpoint postpones, as a front does under overload. It is for tests.
	Sheds func(request []byte) bool
	// BundleMeter, if set, is told what becomes of the bundle bytes that arrive. Only the lab sets it.
	BundleMeter BundleMeter
	// Trace fills in the cargo of packets.
	Trace bool
}

// Output takes what a node emits. Its methods must not call back into the node.
type Output interface {
	// Packet sends a datagram. Data and cargo are valid only during the call.
	Packet(to netip.AddrPort, data []byte, cargo []Cargo)
	Event(Event)
}

// Cargo says how many bytes of one bundle a packet holds.
type Cargo = pace.Cargo

// Addition is a part of the protocol that other builds lack. With one, a test runs a later version beside this one.
type Addition interface {
	// Features returns what to announce in greetings.
	Features() link.Features
	// Extensions returns those of a new message, whose payload leaves room for them.
	Extensions(payload []byte) wire.Extensions
	// Packet is told of each packet before its frames are handled.
	Packet(now mono.Time, from election.Route, out pace.Sender)
	// Frame gets the frames that would otherwise be skipped.
	Frame(from election.Route, kind frame.Kind, body []byte)
}

type noAddition struct{}

func (noAddition) Features() link.Features                       { return 0 }
func (noAddition) Extensions([]byte) wire.Extensions             { return nil }
func (noAddition) Packet(mono.Time, election.Route, pace.Sender) {}
func (noAddition) Frame(election.Route, frame.Kind, []byte)      {}

func (n *Node) addition() Addition {
	if n.config.Addition == nil {
		return noAddition{}
	}
	return n.config.Addition
}
