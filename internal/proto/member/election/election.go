// Package election chooses a channel's carrier, which is the member that packs a busy channel's messages into bundles.
// Every member runs it.
//
// A signed roster names the crew: a carrier, a standby and a reserve. Neighbours pass it on in notices, with
// the census (notices.go). A channel that is busy or very large and has no working crew elects one
// (roster.go), and a crew watches and replaces its own members (crew.go). None of this bears on order or
// exactly-once: two carriers, none or a lying one cost only time and bytes.
package election

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Member is a read-only view of the member.
type Member interface {
	Peers() []*mesh.Peer
	// Address returns the member's address, and whether strangers can reach it there.
	Address() (netip.AddrPort, bool)
	// Able reports whether the member has caught up since it started, and its disk works.
	Able() bool
	// Outclassed reports whether its uplink has proved too thin for the stream, and most neighbours have far better ones.
	Outclassed() bool
	// Stalled reports whether it carries, and most authors have long been unable to deliver its bundles.
	Stalled() bool
	// Rivalled reports whether another carrier's stream, about as large as its own or larger, reaches it.
	Rivalled() bool
	// Outrun reports whether a neighbour has left the stream, because it cannot keep up.
	Outrun(p *mesh.Peer) bool
	// Pending returns how long ago it had last published all that it had been handed.
	Pending() time.Duration
	// Top returns the greatest height in its log.
	Top() uint64
	// Loss returns the share of the packets to it that are lost.
	Loss() float64
	// Standing returns how well a neighbour is placed to carry, or with nil how well the member is.
	Standing(p *mesh.Peer) frame.Standing
}

// Config is what an Election works with.
type Config struct {
	Channel wire.ChannelID
	Key     ed25519.PrivateKey
	Codec   wire.Codec
	Rand    *rand.Rand
	Out     pace.Sender
	Member  Member
	// Abstains keeps the member from carrying and from electing others.
	Abstains bool
	// Server says that it is always on, and has a fast line.
	Server bool
	// Seat, unless nil, returns the place of a key among the channel's keepers, or -1. The first live one packs deposits, so it is the best carrier.
	Seat func(wire.Key) int
	// Kept says that the channel has keepers, and so rehearses at no size.
	Kept bool
}

// Election is one member's part in choosing the crew of one channel.
type Election struct {
	Config
	census  census.Count
	traffic traffic
	notices notices

	roster frame.Roster
	// seatedAt is when the carrier last changed, and turnover counts such changes.
	seatedAt mono.Time
	turnover flow.Meter
	// rival is a roster that would displace this one if its carrier's bundles arrived, or nil.
	rival *frame.Roster
	// routes leads to each of the crew.
	routes [frame.CrewSize]Route
	// standAt is when this member issues a roster unless another does first.
	standAt mono.Time
	// The countdown to standAt began at countedFrom, and lasts so many doublings.
	countedFrom mono.Time
	doublings   float64
	// hasty says that it began with a stall, and not with a complaint.
	hasty   bool
	crew    *crew    // nil unless the roster names this member
	formers []former // the last few
	awake   bool

	// Until pollUntil, the member stands if two neighbours say that the stream has stalled. Witness is the first, or nil.
	pollUntil mono.Time
	witness   *mesh.Peer
	// orphanedAt, unless 0, is since when no seat has answered the member.
	orphanedAt mono.Time
	// volunteerAt is when a server may next dial the carrier.
	volunteerAt mono.Time

	// Rosters counts the rosters adopted.
	Rosters uint64
}

// New returns the election of a member that has just started.
func New(now mono.Time, config Config) *Election {
	return &Election{
		Config: config, census: census.NewCount(now, census.Of(config.Channel, wire.KeyOf(config.Key))),
		traffic: traffic{arrivedAt: mono.LongAgo, stopsAt: mono.Never, stoppedAt: mono.LongAgo},
		notices: notices{pushAt: mono.Never, sweepAt: mono.Never, retryAt: mono.Never, hops: frame.MaxHops},
		standAt: mono.Never, seatedAt: mono.LongAgo,
	}
}

// Roster returns the roster that this member follows. The caller must not change it.
func (e *Election) Roster() *frame.Roster { return &e.roster }

// Members returns the estimate of the channel's size.
func (e *Election) Members(now mono.Time) int { return e.census.Members(now) }

// SetAwake says whether the member keeps the links that a stream needs. While it does not, a crew sends nothing.
func (e *Election) SetAwake(awake bool) { e.awake = awake }

// InCrew reports whether the roster names this member.
func (e *Election) InCrew() bool { return e.crew != nil }

// Watches reports whether this member needs its link to a neighbour, because both are in a crew at work.
func (e *Election) Watches(p *mesh.Peer) bool { return e.awake && e.InCrew() && e.names(p) }

func (e *Election) names(p *mesh.Peer) bool {
	return !p.Relayed && slices.Contains(e.roster.Crew[:], p.Addr)
}

// Carrying reports whether this member is the carrier.
func (e *Election) Carrying() bool { return e.crew != nil && e.crew.rank == 0 }

// Publishing reports whether this member is the carrier, or covers for it.
func (e *Election) Publishing() bool { return e.Carrying() || e.crew != nil && e.crew.covering }

// Deadline returns when Tick is next due.
func (e *Election) Deadline() mono.Time {
	due := min(e.standAt, e.traffic.stopsAt, e.notices.pushAt, e.notices.sweepAt, e.notices.retryAt)
	if e.crew != nil {
		due = min(due, e.crew.beatAt, e.crew.reviewAt, e.crew.coverAt)
	}
	return due
}

// Tick does what is due.
func (e *Election) Tick(now mono.Time) {
	if e.traffic.stopsAt <= now {
		e.streamStopped(now)
	}
	if e.standAt <= now {
		e.stand(now)
	}
	e.tickCrew(now)
	e.tickNotices(now)
}

// Trip returns the median round trip to this member's neighbours, queues included. A server is half as far from phones as
// they are from each other, and goes by theirs. Otherwise it would publish more often than they can use.
func (e *Election) Trip() time.Duration {
	peers := e.Member.Peers()
	if len(peers) == 0 {
		return usualTrip
	}
	trips := make([]time.Duration, 0, tripSamples)
	amongPhones := e.Server && slices.ContainsFunc(peers, func(p *mesh.Peer) bool { return !e.serves(p) })
	for i := 0; i < len(peers) && len(trips) < tripSamples; i++ {
		if p := peers[i]; !amongPhones {
			trips = append(trips, p.RTT())
		} else if !e.serves(p) {
			trips = append(trips, 2*p.RTT())
		}
	}
	slices.Sort(trips)
	return max(leastTrip, trips[(len(trips)-1)/2], 2*e.Out.Uplink().Lag)
}

// Stagger returns a random wait such that, of so many members who each draw one, the first ends after
// about one doubling, and the number that have ended doubles with each further one.
func Stagger(rng *rand.Rand, members int, doubling time.Duration) time.Duration {
	return time.Duration(math.Log2(1+rng.Float64()*float64(members)) * float64(doubling))
}

func (e *Election) self() wire.Key { return wire.KeyOf(e.Key) }

func (e *Election) lastTerm() uint64 { return baseTerms + termsPerHeight*e.Member.Top() }

func (e *Election) declines() bool { return e.Abstains || e.Out.Uplink().Metered }
