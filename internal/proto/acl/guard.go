// Package acl enforces an owned channel's access control list, which is a set of signed records such as roles and bans. It
// applies them to a member's links (links.go), to the bundles that it delivers and carries (bundles.go), to its choice of
// keepers (fleet.go), and to what its app reads (reading.go). It has the records stored (writing.go). Every member and
// keeper of an owned channel runs it.
//
// Package policy says what records mean, acllog stores them, and aclsync exchanges them.
package acl

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/aclsync"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// ErrNotOwned means that a call makes sense only in an owned channel.
var ErrNotOwned = fmt.Errorf("%w: the channel has no owner, and so no roles", policy.ErrForbidden)

// Member is what a Guard needs of its channel.
type Member interface {
	Links
	// Now returns the time of the input that is being handled, and Touch has Deadline looked at after that.
	Now() mono.Time
	Touch()
	// StoreClosed reports whether the log is being cut back, or has been left.
	StoreClosed() bool
	// Fleet returns the list of the channel's fleet, or nil.
	Fleet() *fleet.List
	// Move replaces the channel's introducers.
	Move(frame.Move) error
	// WatchGaps says that what parked bundles wait for may have to be searched for, and ReviewGaps has it fetched again.
	WatchGaps()
	ReviewGaps()
	// RetryLaterIf takes the result of a delivery.
	RetryLaterIf(error)
	// Signed takes the records that were signed here, once they count.
	Signed([]*record.Record)
	// Rejudged and Readable tell the app.
	Rejudged()
	Readable()
}

// Config is what a Guard works with.
type Config struct {
	Channel  wire.ChannelID
	Key      ed25519.PrivateKey
	Codec    wire.Codec
	Rand     *rand.Rand
	Out      pace.Sender
	FS       disk.FS
	Commits  *commits.Pipeline
	Store    *store.Store
	Graph    *causal.Graph
	Settings *folder.Settings
	// Amend has a change of those written.
	Amend func(change func(*folder.Settings))
}

// Guard is one member's part in an owned channel. An open channel's is nil: it lets everybody write, and hides nothing.
type Guard struct {
	config   Config
	member   Member
	aclLog   *acllog.Log
	exchange *aclsync.Exchange
	// expelling is the link that the other parts are being told has ended.
	expelling *mesh.Peer
	// shunned holds the addresses of the latest neighbours with no role. A roster names its crew by address alone.
	shunned map[netip.AddrPort]bool
	// strangers limits the passes that are fetched for hand-overs, which a banned key can still post.
	strangers flow.Bucket
	// stale is true if records have come that the channel has yet to act on.
	stale bool
	// withholding is that of the last Withhold.
	withholding bool
	writes
	redactedPosts redactedPosts
}

// Open reads the stored records into a new state, and makes the guard the graph's gate.
func Open(config Config, member Member, state *policy.State, stored folder.Records) *Guard {
	g := &Guard{config: config, member: member, shunned: map[netip.AddrPort]bool{}, stale: true}
	g.aclLog = acllog.Open(config.Channel, config.Codec, state, config.Settings.Owned.Records(config.Channel), stored)
	g.exchange = aclsync.New(aclsync.Config{
		Channel: config.Channel, Self: g.self(), OwnerKey: config.Settings.Owned.Owner, State: g.aclLog.State, Codec: config.Codec, Rand: config.Rand, Out: config.Out, Member: g,
		Awaited: config.Settings.AwaitedRedacts, StoreAwaited: func(redacts []record.ID) { config.Amend(func(s *folder.Settings) { s.AwaitedRedacts = redacts }) },
	})
	config.Graph.Gate = g
	return g
}

func (g *Guard) now() mono.Time { return g.member.Now() }

func (g *Guard) self() wire.Key { return wire.KeyOf(g.config.Key) }

// RecordSync returns the exchange of the records. The guard must not be nil.
func (g *Guard) RecordSync() *aclsync.Exchange { return g.exchange }

// UseInvite joins by the invite in the settings, if that gives a better role than the member has.
// Until it has first been up to date an equal role will do, since its earlier invite may have been revoked.
func (g *Guard) UseInvite() {
	if g == nil {
		return
	}
	ownership := g.config.Settings.Owned
	records := ownership.Records(g.config.Channel)
	if len(records) > 0 && (g.Role() < records[len(records)-1].Role || g.prefers(records[len(records)-1])) {
		records = append(records, ownership.Join(g.config.Channel, g.config.Key))
	}
	if records = slices.DeleteFunc(records, func(r *record.Record) bool { return !g.Take(r, true) }); len(records) > 0 {
		g.exchange.Added(g.now(), records)
	}
}

// prefers reports whether the member should write under an invite in place of an earlier one.
func (g *Guard) prefers(invite *record.Record) bool {
	role, under := g.aclLog.OwnRole(g.self())
	return g.config.Settings.Joining && role == invite.Role && role > record.None && g.aclLog.Record(under).Kind == record.Invite
}

// Take implements aclsync.Member.
func (g *Guard) Take(r *record.Record, needed bool) bool {
	taken := g.aclLog.Take(r, needed)
	g.stale = g.stale || taken && r.Kind != record.Join
	return taken
}

// Deadline returns when Tick is next due.
func (g *Guard) Deadline() mono.Time {
	switch {
	case g == nil:
		return mono.Never
	case g.stale || g.erasingDue():
		return g.now()
	}
	if g.member.StoreClosed() { // the store is opened anew
		g.erasing = 0
	} else {
		g.aclLog.EndsAt(g.config.Store.End())
	}
	return min(g.exchange.Deadline(), g.writeAt())
}

// Tick acts on new records, and has them written.
func (g *Guard) Tick() {
	if g == nil {
		return
	}
	if g.exchange.Tick(g.now()); g.stale {
		g.UseInvite()
		g.stale = false
		if g.config.Graph.Rejudge(); g.config.Graph.Copies() > 0 {
			g.member.WatchGaps()
		}
		g.followMove()
		g.member.Rejudged()
	}
	if g.erasingDue() {
		g.erase()
	}
	if g.writeAt() <= g.now() {
		g.writing = true
		g.config.Commits.Enqueue(g.planWrite)
	}
}

// followMove takes the introducers of the Move that counts. If all have become void, it goes back to those from before them.
func (g *Guard) followMove() {
	s := g.config.Settings
	switch m := g.aclLog.Move(); {
	case m != nil && m.Edition != s.Move.Edition:
		_ = g.member.Move(frame.Move{Edition: m.Edition, List: m.Introducers}) // a bad list changes nothing
	case m == nil && s.Move.Edition != 0 && s.Unmoved != nil && g.aclLog.HasMove(s.Move.Edition):
		_ = g.member.Move(*s.Unmoved)
	}
}

// Ask has UpToDate wait for the neighbours' present records.
func (g *Guard) Ask() {
	if g != nil {
		g.exchange.Ask(g.now())
	}
}

// UpToDate reports whether those count here. It leaves out the joins, which a message fetches if it needs one.
func (g *Guard) UpToDate() bool {
	return g == nil || g.exchange.Synced(record.OfJoins) && !g.Changing()
}

// Changing reports whether records have come whose effect the app cannot read or use yet.
func (g *Guard) Changing() bool { return g != nil && (g.aclLog.Storing() || g.purging()) }

// Status reports whether the member has all the records that its neighbours have, and whether it has refused any for want of room.
func (g *Guard) Status() (synced, full bool) {
	return g != nil && g.exchange.Synced(record.Tiers), g != nil && g.aclLog.Full
}

// Role returns this member's.
func (g *Guard) Role() record.Role {
	if g == nil {
		return record.Writer
	}
	role, _ := g.aclLog.OwnRole(g.self())
	return role
}

// CheckRole returns an error if the member's role is under least.
func (g *Guard) CheckRole(least record.Role) error {
	switch role := g.Role(); {
	case role >= least:
		return nil
	case role == record.None:
		return fmt.Errorf("%w: this key is banned from the channel, or has no valid invite", policy.ErrForbidden)
	}
	return fmt.Errorf("%w: this key may only read the channel", policy.ErrForbidden)
}

// Grant returns the one that this member's next message names.
func (g *Guard) Grant() wire.GrantRef {
	if g == nil {
		return wire.GrantRef{}
	}
	_, under := g.aclLog.OwnRole(g.self())
	if s := g.config.Settings; s.Joining {
		for _, r := range s.Owned.Records(g.config.Channel) {
			if r.Kind == record.Invite && g.prefers(r) && g.aclLog.Stands(policy.Header{Seat: policy.Seat{Author: g.self(), Under: r.ID.Ref()}}) {
				under = r.ID
			}
		}
	}
	return under.Ref()
}
