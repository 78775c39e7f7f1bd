// Package channelserver is what a keeper adds to each of its channels: the [rpc.Handler] that answers phones, the copying
// from its siblings, and the pushes. Only keepers run it. Package keeper decides which channels a keeper has.
package channelserver

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/member/membership"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// A channel streams once its log has grown streamCommits times within about streamMemory. One burst must not send all whom it wakes into the mesh.
const streamCommits, streamMemory = 8, 2 * time.Second

// unlinkedCache is how many bytes of parsed bundles a channel with no links keeps: its last few messages, for pushes and siblings.
// Readers of the feed get stored bytes. A member's cache would take over 2 GB for 6,000 channels.
const unlinkedCache = 2 << 10

// Seats is the keeper's place in its fleet.
type Seats interface {
	List() *fleet.List
	// Acts reports whether no sibling in an earlier seat is alive.
	Acts(id wire.ChannelID) bool
	// Informed, ListHolds, KeepsUp and AfterOutage are those of [replica.Seats].
	Informed(id wire.ChannelID) bool
	ListHolds(id wire.ChannelID) bool
	KeepsUp(id wire.ChannelID) bool
	AfterOutage(id wire.ChannelID) bool
	// Stored says that more of the channel's metadata is on disk.
	Stored(id wire.ChannelID)
}

// Member is the keeper as a member of the channel.
type Member interface {
	rpc.Member
	rpc.CutSource
	// Now returns the time of the input that is being handled, and Touch has Deadline looked at after that.
	Now() mono.Time
	Touch()
	Peers() []*mesh.Peer
	// View returns that under which the log stands at this moment, or why nobody is served.
	View() (fleet.View, fleet.Refusal)
	// Crowd reports whether the members are too many to know each, and Busy whether their messages go through a crew.
	Crowd() bool
	Busy() bool
	// Crowded reports whether deposits come so often that the channel is busy, however rare its bundles have become.
	Crowded() bool
	// Lags reports whether the keeper is short of CPU.
	Lags() bool
	// Conceded reports whether another fleet has won the channel, which phones hear of only on a link.
	Conceded() bool
	// Trip returns the usual round trip between members.
	Trip() time.Duration
	// Sought returns up to so many IDs that are being searched for.
	Sought(most int) []wire.ID
	// TakeDeposit, TakeGenuine and RefusesDeposit are those of an rpc.Backend.
	TakeGenuine(from wire.Key, messages []*wire.Bundle) (handed bool)
	TakeDeposit(from wire.Key, raws [][]byte, patient bool, done func(now mono.Time, handed bool))
	RefusesDeposit() fleet.Refusal
	// Intake returns the node's.
	Intake() *feed.Intake
	// Packing reports whether a deposited message waits for its bundle.
	Packing(id wire.ID) bool
	Summoner
	Counter
}

// Config is what a Channel works with.
type Config struct {
	ID         wire.ChannelID
	Secret     wire.Secret
	Seats      Seats
	Keeper     rpc.Keeper
	Board      *rpc.Board
	Calls      rpc.Sessions
	Wall       func() time.Time
	FS         disk.FS
	Commits    *commits.Pipeline
	Store      *store.Store
	Guard      *acl.Guard
	MemberList *membership.Tracker
	// MemberID returns the ID that a folder has in the channel.
	MemberID func(wire.Key, link.Device, link.Folder) link.MemberID
}

// Channel is one that a keeper has.
type Channel struct {
	config Config
	member Member
	closed bool

	// Both are nil until a client has come.
	handler *rpc.Handler
	poster  *rpc.Poster
	growth  flow.Meter
	copying
	// recoverers holds the neighbours that last said that they are recovering.
	recoverers []*mesh.Peer
	summoning
	attendance attendance

	pusher *push.Pusher // nil with no gateway and no subscriptions
	// filed is the size of the files of the subscriptions.
	filed int64
}

// Open returns one. It reads the channel's subscriptions, and with a sender it pushes.
func Open(config Config, member Member, sender *push.Sender) *Channel {
	c := &Channel{config: config, member: member}
	config.Store.ForgetParsed(unlinkedCache)
	if c.pusher = push.Open(member.Now(), pushed{c}, sender); c.pusher != nil {
		member.Touch()
	}
	return c
}

// Handler returns that for a client.
func (c *Channel) Handler() *rpc.Handler {
	if c.handler == nil {
		c.handler = rpc.NewHandler(c.config.Keeper, backend{c.member, c}, c.config.Secret)
		c.handler.Previews = c.previews()
		if c.config.Guard != nil {
			c.handler.Callers.AfterOutage = func() bool { return c.config.Seats.AfterOutage(c.config.ID) }
		}
		c.handler.SetAudience(backend{c.member, c})
		c.poster = rpc.NewPoster(c.config.Board, c.handler, backend{c.member, c}, c.config.Secret)
	}
	return c.handler
}

// Serves reports whether the handler would now serve a key.
func (c *Channel) Serves(key wire.Key) bool {
	_, refusal := backend{c.member, c}.Standing(key)
	return refusal == 0
}

// Visited reports whether one has come.
func (c *Channel) Visited() bool { return c.handler != nil }

// Fault returns why the subscriptions cannot be read, or nil.
func (c *Channel) Fault() error {
	if c.pusher == nil {
		return nil
	}
	return c.pusher.Fault()
}

// SeatOf returns a keeper's place among the channel's, or -1.
func (c *Channel) SeatOf(key wire.Key) int {
	seats := c.config.Seats.List().Seats(c.config.ID)
	return slices.IndexFunc(seats[:], func(k fleet.Keeper) bool { return k.Key == key })
}

// Heard takes a neighbour's summary.
func (c *Channel) Heard(p *mesh.Peer, said *frame.Summary) {
	if !said.Flags.Has(frame.SummaryQuestion) && !said.Flags.Has(frame.SummaryAnswer) {
		return
	}
	c.recoverers = slices.DeleteFunc(c.recoverers, func(other *mesh.Peer) bool { return other == p || !c.linked(other) })
	if said.Flags.Has(frame.SummaryRecovering) {
		c.recoverers = append(c.recoverers, p)
	}
}

func (c *Channel) linked(p *mesh.Peer) bool { return slices.Contains(c.member.Peers(), p) }

// Deadline returns when one of the two ticks is next due.
func (c *Channel) Deadline() mono.Time {
	due := c.copyingDeadline()
	if c.handler != nil {
		due = min(due, c.handler.Deadline())
	}
	if c.pusher != nil {
		due = min(due, c.pusher.Deadline())
	}
	return due
}

// TickHandler answers the clients that wait, as far as it can, and goes on copying from the siblings.
func (c *Channel) TickHandler(now mono.Time) {
	c.tickCopying(now)
	if c.handler != nil && c.handler.Deadline() <= now {
		c.handler.TickDue(now)
	} else if c.handler != nil {
		c.handler.TellWatchers(now)
	}
}

// TickPushes makes those that are due.
func (c *Channel) TickPushes(now mono.Time) {
	if c.pusher != nil && c.pusher.Deadline() <= now {
		c.pusher.Tick(now)
	}
}

// Committed notes that more of the log is on disk.
func (c *Channel) Committed(now mono.Time) {
	if len(c.member.Peers()) == 0 {
		c.config.Store.ForgetParsed(unlinkedCache)
	}
	if c.handler != nil {
		c.growth.Add(now, streamMemory, 1)
		c.handler.Tick(now)
	}
	if c.pusher != nil {
		c.pusher.Tick(now)
	}
}

// Close ends the copying and the pushes, and takes the channel off the board.
func (c *Channel) Close() {
	if c.poster != nil {
		c.poster.Close()
		c.handler.Close()
	}
	c.stopCopying()
	if c.closed = true; c.pusher != nil {
		c.pusher.Close()
	}
}
