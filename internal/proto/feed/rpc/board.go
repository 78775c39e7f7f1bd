package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Nearly all calls to a keeper are looks, and nearly all looks at a channel get the same answer. So the engine posts that
// answer on a board, from which any goroutine can serve it without the engine's lock. Three rules keep the board true:
//
//   - It is never ahead of the disk, since a handler posts only what it would answer itself, which is the heads on disk.
//   - It is never behind anything that the keeper has said. The engine brings it up to date at the end of each step, and a
//     driver that serves from other goroutines must hold back the step's packets and answers until then.
//   - When in doubt it says nothing, and the look goes to the channel's handler.

const (
	// standingsLife is for how long the board is trusted after the engine has last vouched for it, by the monotonic clock and
	// by the wall clock, which alone counts a suspended machine's sleep. So a keeper whose engine hangs stops answering.
	standingsLife = time.Second
	// standingsRefresh is how often an engine that runs vouches for it.
	standingsRefresh = standingsLife / 10
	// StallAfter is for how long a keeper's engine may end no step, or its disk no sync, before the keeper falls silent.
	StallAfter = 3 * time.Second
)

// Board holds the answers to looks at a keeper's channels. Answer, Stalled and Age may be called from any goroutine, and all other methods
// only from the engine's. The zero value is empty.
type Board struct {
	standings atomic.Pointer[postedStandings]
	stalled   atomic.Bool
	// slots has a *slot for each wire.ChannelID.
	slots sync.Map
	// stale holds the channels that have had an input since they were last posted.
	stale []*Poster
}

// Standings is the part of those answers that is the same for all channels of a shard.
type Standings struct {
	// List is the number of the keeper's list.
	List uint64
	// Views holds the view of each shard in which the keeper counts for every channel, and is zero for the others.
	Views [fleet.Shards]fleet.View
	// LeasesCut changes when a lease ends early, so that the board reads the leases again at once.
	LeasesCut uint64
}

// Leases says until when a keeper knows of all recent bans in each shard, and so may serve its owned channels.
type Leases [fleet.Shards]mono.Time

type postedStandings struct {
	Standings
	leases Leases
	at     mono.Time
	wall   time.Time
}

func (s *postedStandings) youngerThan(age time.Duration, now mono.Time, wall time.Time) bool {
	return s != nil && now.Sub(s.at) < age && wall.Round(0).Sub(s.wall).Abs() < age
}

// Update must follow each step of the engine. Wall is the time at which the step began. Leases is called only now and then.
func (b *Board) Update(now mono.Time, wall time.Time, s Standings, leases func() Leases) {
	for _, p := range b.stale {
		p.stale = false
		p.post(now)
	}
	clear(b.stale)
	b.stale = b.stale[:0]
	if old := b.standings.Load(); !old.youngerThan(standingsRefresh, now, wall) || old.Standings != s {
		b.standings.Store(&postedStandings{s, leases(), now, wall.Round(0)})
	}
}

// SetStalled says whether the keeper's disk stalls.
func (b *Board) SetStalled(stalled bool) {
	if b.stalled.Load() != stalled { // a write in every step would take the cache line from all fronts
		b.stalled.Store(stalled)
	}
}

// Stalled reports whether the keeper cannot work, since its disk or its engine has stopped. Whoever serves from the board must then
// be silent. So every packet that a phone gets from a keeper, even a bare acknowledgement, says that the keeper's engine runs.
// An engine that is only far behind still ends steps.
func (b *Board) Stalled(now mono.Time) bool { return b.stalled.Load() || b.Age(now) >= StallAfter }

// Age returns for about how long the engine has ended no step.
func (b *Board) Age(now mono.Time) time.Duration {
	if s := b.standings.Load(); s != nil {
		return now.Sub(s.at)
	}
	return 0
}

// slot is one channel's place on the board.
type slot struct {
	poster *Poster
	keeper wire.Key
	secret wire.Secret
	// spare is a prover that no goroutine is using, or nil.
	spare atomic.Pointer[prover]
	// post is nil while the channel's looks must go to its handler.
	post atomic.Pointer[post]
}

// post is the channel's part of an answer. It never changes.
type post struct {
	// view is the one under which the answer was read. That goes with no other.
	view      fleet.View
	answer    lookAnswer
	expiresAt mono.Time
	// admitted is nil unless the channel is owned. It then holds, as wire.Key, the clients that the handler has found to have
	// a role. The handler starts a new set whenever a record arrives that could take a role away.
	admitted *sync.Map
}

func (s *slot) proves(client wire.Key, shown proof) bool {
	p := s.spare.Swap(nil)
	if p == nil {
		p = new(newProver(s.secret))
	}
	defer s.spare.Store(p)
	return shown.equal(p.prove(client, s.keeper))
}

// Answer answers a request if that is a look which the board can serve, and reports whether it did. The engine should then be
// given the note.
func (b *Board) Answer(now mono.Time, wall time.Time, request session.Request) (_ LookNote, answered bool) {
	answer, note := b.read(now, wall, request.From(), request.Body)
	if answer != nil {
		request.Answer(answer)
	}
	return note, answer != nil
}

// read returns a nil answer for a request that must go to the engine, which also makes all refusals.
func (b *Board) read(now mono.Time, wall time.Time, from wire.Key, request []byte) (answer []byte, _ LookNote) {
	r := wire.NewReader(request)
	k, channel, shown := readHeading(&r)
	if k != kindLook || r.Err() != nil || readKnownHoles(&r) != 0 {
		return nil, LookNote{}
	}
	found, ok := b.slots.Load(channel)
	if !ok {
		return nil, LookNote{}
	}
	// The engine posts the standings last. They are read first, so that a new lease never goes with roles from before it.
	s, shard, standings := found.(*slot), fleet.ShardOf(channel), b.standings.Load()
	p := s.post.Load()
	if p == nil || now >= p.expiresAt || !standings.youngerThan(standingsLife, now, wall) || standings.Views[shard] != p.view {
		return nil, LookNote{}
	}
	if p.admitted != nil {
		if _, admitted := p.admitted.Load(from); !admitted || now >= standings.leases[shard] {
			return nil, LookNote{}
		}
	}
	if !s.proves(from, shown) {
		return nil, LookNote{}
	}
	end := readLookEnd(from, &r)
	fields := p.answer.fieldsFor(readHint(&r))
	answer = standing{view: p.view, list: standings.List}.append(make([]byte, 0, 16+len(fields)))
	return append(answer, fields...), LookNote{s.poster, end}
}

// LookNote tells the engine of a look that the board has answered. Losing one costs at most a push that reminds a phone of
// what it has already fetched.
type LookNote struct {
	poster *Poster
	look   lookEnd
}

// Deliver must be called on the engine's goroutine.
func (n LookNote) Deliver() {
	if !n.poster.closed {
		n.poster.handler.takeLookEnd(n.look)
	}
}

// Audit is [Poster.Audit] for the look's channel and client.
func (n LookNote) Audit(now mono.Time, wall time.Time) error {
	return n.poster.Audit(now, wall, n.look.from)
}
