package channelserver

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/keeper/mirror"
)

// This file has what a seat does for its channel's mirrors, and for the members that follow in place of linking.

const (
	// A seat counts its watchers as members once about manyWatches have come within watchMemory. The members of a smaller channel link, and count themselves.
	manyWatches, watchMemory = 100, 2 * time.Second
	// A guide's addresses are replaced every membersLife. Each change costs every follower a packet.
	membersLife = time.Minute
	// namedNewcomers of the addresses in a newcomer's guide are those of the newcomers before it.
	namedNewcomers = rpc.MaxGuideMembers / 2
	// askersLife is for how long a seat counts the members that ask for room. Each asks at least every five minutes.
	askersLife = 10 * time.Minute
)

// Counter is a keeper's channel as it counts the members.
type Counter interface {
	// Large reports whether there are so many that they follow in place of linking.
	Large() bool
	// EndsJoins returns that of a [rpc.Guide].
	EndsJoins() bool
	// CoreSize returns about how many of them are to link all the same.
	CoreSize() int
	// Census returns the present count, and Count adds a member to it.
	Census() (epoch uint64, sketch census.Sketch)
	Count(member wire.Key)
	// SetFollowed sets [Packer.Followed] and [Packer.Brisk].
	SetFollowed(followed, brisk bool)
	// Overhear takes the frame of an ephemeral message.
	Overhear(now mono.Time, frame []byte)
}

type attendance struct {
	watches flow.Meter
	// latest holds the addresses of the last watchers, and named those that guides have held since namedAt.
	latest, named []netip.AddrPort
	namedAt       mono.Time
	// newcomers holds the addresses of the last that have asked whether they need links.
	newcomers []netip.AddrPort
	// One awake member in 2^halvings is to stay in the mesh.
	halvings uint8
	// Guides name census, which is of epoch.
	epoch  uint64
	census census.Sketch
	// askers counts the members of the mesh that have asked for room since askersAt.
	askers   census.Sketch
	askersAt mono.Time
}

// Present implements [rpc.Audience].
func (s backend) Present(client fleet.Keeper) {
	a := &s.attendance
	if a.watches.Add(s.Now(), watchMemory, 1); !s.Large() && a.watches.Count(s.Now(), watchMemory) < manyWatches {
		return
	}
	if s.Count(client.Key); !slices.Contains(a.latest, client.Addr) {
		a.latest = append(a.latest[max(0, len(a.latest)+1-rpc.MaxGuideMembers):], client.Addr)
	}
}

// Joins implements [rpc.Audience]. While a crowd joins, links would bring the news of its size seconds later.
// The members of a small channel count themselves.
func (s backend) Joins(newcomer fleet.Keeper) (earlier []netip.AddrPort) {
	if !s.EndsJoins() {
		return nil
	}
	s.Count(newcomer.Key)
	a := &s.attendance
	earlier = slices.DeleteFunc(a.newcomers, func(addr netip.AddrPort) bool { return addr == newcomer.Addr })
	a.newcomers = append(slices.Clone(earlier[max(0, len(earlier)+1-namedNewcomers):]), newcomer.Addr)
	return earlier
}

// AsksForRoom implements [rpc.Audience].
func (s backend) AsksForRoom(member wire.Key) {
	s.attendance.noteAsker(s.Now(), census.Of(s.config.ID, member))
}

func (a *attendance) noteAsker(now mono.Time, asker census.Sketch) {
	if now.Sub(a.askersAt) > askersLife {
		a.askers, a.askersAt = census.Sketch{}, now
	}
	a.askers = a.askers.Merge(asker)
}

// PassOn sends the frame of an ephemeral message to the followers. Those may have no links, in a channel of any size.
func (c *Channel) PassOn(now mono.Time, frame []byte) {
	if c.handler != nil && c.handler.Reads() != nil {
		c.handler.Reads().Tell(now, feed.Note{Kind: feed.NoteEphemeral, Body: frame})
	}
}

// Origin returns the channel as its mirrors' roster sees it.
func (c *Channel) Origin() mirror.Origin { return origin{backend{c.member, c}} }

type origin struct{ backend }

func (o origin) Link() wire.Secret { return o.config.Secret }
func (o origin) Packs() bool       { return o.config.Seats.Acts(o.config.ID) }
func (o origin) Erasures() uint64  { return o.Handler().Erasures() }
func (o origin) Erasing() bool     { return o.config.Guard.Erasing() }

func (o origin) TrimmedUnder() uint64 { return o.config.Store.TrimmedUnder() }

func (o origin) Redacted() ([]wire.PostID, uint64) { return o.config.Guard.RedactedPosts() }

func (o origin) Refusal(reader wire.Key) fleet.Refusal {
	_, refusal := o.Standing(reader)
	return refusal
}

func (o origin) Reads() *feed.Server {
	if o.handler == nil {
		return nil
	}
	return o.handler.Reads()
}

func (o origin) Guide(now mono.Time, guide *rpc.Guide, followers int, brisk bool) []byte {
	if guide != nil && o.Large() {
		guide.Crowd, guide.EndsJoins, guide.Members = true, o.EndsJoins(), o.someMembers(now)
		guide.Epoch, guide.Census = o.steadyCensus()
		a, size := &o.attendance, o.CoreSize()
		guide.Core = a.core(a.awake(now, followers, len(o.Peers()), size), size)
	}
	followed := guide != nil && guide.Crowd && followers > len(o.Peers())
	o.SetFollowed(followed, followed && brisk)
	encoded := guide.Append(nil)
	o.Handler().NeedReads().SetGuide(now, feed.Guide{Bytes: encoded, Crowd: guide != nil && guide.Crowd})
	return encoded
}

// awake estimates how many members are. A seat has links to only a few of the mesh, so it infers the core from the share that follows.
// While nobody follows, only the requests for room show a mesh that is too large. Those may have come from members that have since
// fallen asleep, so they count for no more than it takes to let half follow.
func (a *attendance) awake(now mono.Time, followers, neighbours, coreSize int) int {
	meshed := neighbours
	if a.halvings > 0 {
		meshed = max(meshed, followers/(1<<a.halvings-1))
	}
	if now.Sub(a.askersAt) > askersLife {
		return followers + meshed
	}
	return max(followers+meshed, min(2*a.askers.Members(), 3*coreSize)) // each request goes to one seat
}

// steadyCensus returns the one for guides, which is renewed only in a new epoch or once the count has grown by half.
// While a crowd joins, the count changes several times a second, and each new guide goes to every follower.
func (o origin) steadyCensus() (uint64, census.Sketch) {
	a := &o.attendance
	if epoch, present := o.Census(); epoch != a.epoch || a.census == (census.Sketch{}) || 2*present.Members() >= 3*a.census.Members() {
		a.epoch, a.census = epoch, present
	}
	return a.epoch, a.census
}

// core returns that of a guide, given about how many members are awake. It changes only once that has clearly halved or doubled.
func (a *attendance) core(awake, size int) uint8 {
	if size == 0 {
		return 0
	}
	if drawn := awake >> a.halvings; 4*drawn < 3*size || 2*drawn > 5*size {
		a.halvings = uint8(max(bits.Len(uint(awake/size)), 1) - 1)
	}
	return a.halvings + 1
}

// someMembers prefers the neighbours that anybody can reach to the latest watchers.
func (o origin) someMembers(now mono.Time) []netip.AddrPort {
	a := &o.attendance
	if len(a.named) > 0 && now.Sub(a.namedAt) < membersLife {
		return a.named
	}
	a.named, a.namedAt = nil, now
	for _, p := range o.Peers() {
		if p.Public && o.config.Seats.List().Index(p.Key) < 0 {
			a.named = append(a.named, p.Addr)
		}
	}
	a.named = append(a.named, a.latest...)
	a.named = a.named[:min(len(a.named), rpc.MaxGuideMembers)]
	return a.named
}
