// Package swarm runs a scenario on real processes, sockets and disks.
//
// A supervisor starts each phone, deals it the faults that need a hand from outside, and has the
// phones' records judged afterwards. Within a phone, a small app drives the [System] under test over
// an impaired socket and disk. A run may be cut into slices, one a machine, which exchange nothing
// but the phones' own packets.
package swarm

import (
	"context"
	"net/netip"
	"os/exec"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// System is the software under test.
type System interface {
	// Open starts a phone's node and joins its channels.
	Open(p *Phone) (Node, error)
	// Introduce runs an introducer until ctx ends.
	Introduce(ctx context.Context, p *Phone) error
	// Preload writes a channel's backlog into the empty folder dir, and returns the position after it.
	Preload(p *plan.Plan, channel int, dir string) (record.Position, error)
}

// Node is one running phone of a [System]. Channels have their numbers in the plan.
type Node interface {
	// Send returns once the message is saved. A system without confirmations returns the zero ID.
	Send(ctx context.Context, send plan.Send) (wire.ID, error)
	// Follow calls got for each message after a position, the phone's own too, until it fails or ctx ends.
	// It goes on past messages that were trimmed.
	Follow(ctx context.Context, channel int, after record.Position, got func(Delivery)) error
	// Confirmed reports whether a message that this phone sent is confirmed.
	Confirmed(channel int, id wire.ID) bool
	Close() error
}

// SleepyNode is a [Node] that a sleeper can use.
type SleepyNode interface {
	Sleep()
	// Wake wakes all channels, and WakeChannel one.
	Wake()
	WakeChannel(channel int)
	// Sync returns the end of the log once that has all that the keepers or the neighbours had.
	Sync(ctx context.Context, channel int) (end record.Position, byKeepers bool, err error)
}

// Delivery is a message on its way to the app. A system without a log sets only the payload.
type Delivery struct {
	Position record.Position
	ID       wire.ID
	Payload  []byte
	// Size is that of the encoded message. Only a sleeper needs it.
	Size int
	// A repeat has no payload in a stream, so the system looks it up.
	Late, Repeat bool
}

// Phone is what a [System] is given to run one phone, keeper or introducer.
type Phone struct {
	Index    int
	KeySeed  [32]byte
	Channels []Channel
	// Sleeps is true for a sleeper, and Asleep if its node is to start so.
	Sleeps, Asleep bool
	// Pass is the text of the fleet's, if there is one.
	Pass string
	// KeeperUplinkMbit is the uplink that a keeper is configured with.
	KeeperUplinkMbit uint
	// StatusLog, if set, is the file to which a keeper appends its status every few seconds.
	StatusLog string
	// Joining holds the channels whose joins no earlier process has seen end. It is empty for a phone that joins after the warm-up.
	Joining map[int]bool
	// Addr returns the address at which a node starts.
	Addr func(node int) netip.AddrPort
	// Conn is the impaired socket. It is nil under a [Network]: then listen on Addr(Index).
	Conn skein.Conn
	FS   disk.FS
	Wall func() time.Time
	// Uptime is the monotonic clock, which stands still in some pauses.
	Uptime func() time.Duration
	// Waste takes the counts of bundle bytes that arrive while InSendingPeriod is true.
	Waste           *record.Waste
	InSendingPeriod func() bool
	// Carried counts messages of other authors that the node has just published.
	Carried func(messages int)
	// Note records that id was Confirmed, Kept, Missing, Repaired or a Gap, or that the phone Began.
	Note func(kind record.Kind, channel int, id wire.ID)
	// Stored records that a message is in a log that no app reads, and returns which it is. Pushed takes a keeper's push.
	Stored func(channel int, payload []byte) plan.Seq
	Pushed func(channel, phone int, seq plan.Seq)
	// Keeps records that a log with a retention limit still holds all that follows a position.
	Keeps func(channel int, start record.Position)
}

// Channel is one of a phone's channels.
type Channel struct {
	Index  int
	Secret [32]byte
	// Invite is the text of one with no addresses, if the channel is owned.
	Invite string
	// Members must not be changed.
	Members []int32
	// Introducers and Contacts are the nodes that its invite names: members only if there are no introducers.
	Introducers, Contacts []int
	// Start is the position after the backlog that the phone was given.
	Start record.Position
	// RetainBytes and RetainAge bound the history that the phone keeps, unless they are zero.
	RetainBytes               int64
	RetainAge                 time.Duration
	FromNow, Kept, Subscribes bool
}

// Network replaces the impaired sockets with a network of the caller's own, such as namespaces.
type Network interface {
	// Addr returns the address of a node on any machine.
	Addr(node int) netip.AddrPort
	// Carry moves packets until ctx ends, but for those that the hits so far cut off. It counts the
	// traffic of this machine's nodes into their meters.
	Carry(ctx context.Context, zero time.Time, meter func(node int) *record.Meter, history func() *plan.History) error
	// Start starts a node's process, in place of cmd.Start.
	Start(node int, cmd *exec.Cmd) error
}
