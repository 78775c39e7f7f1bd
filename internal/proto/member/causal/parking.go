package causal

import (
	"slices"

	"kestrel.example/skein/internal/base/ranked"
	"kestrel.example/skein/internal/format/wire"
)

// keptRoom is how many bundles an empty buffer keeps room for. A steady stream parks fewer.
const keptRoom = 32

// parked is a bundle that waits. Its parsed form would take three times the memory.
type parked struct {
	*wire.Contents
	Origin
	raw      []byte
	messages int
	// spent is true once Abridge has found all its messages delivered.
	spent bool
	// watched holds the cites that it was last found to lack, and lacks counts those still to come.
	watched []wire.ID
	lacks   int
	// author is whose pass it waits for, or nil.
	author       *wire.Key
	void         bool
	spell        uint32 // of overflow, when it was parked
	news         news
	survey       *survey // or nil
	ranked.Place         // in its account
}

// Before puts the highest bundle first.
func (p *parked) Before(other *parked) bool { return p.ID.Compare(other.ID) > 0 }

// usage is an amount of the buffer.
type usage struct{ bytes, messages int }

func (u *usage) add(p *parked, sign int) {
	u.bytes += sign * (len(p.raw) + bundleCost + messageCost*p.messages)
	u.messages += sign * p.messages
}

// load returns u as a share of the buffer.
func (u usage) load() float64 { return max(float64(u.bytes)/maxBytes, float64(u.messages)/maxMessages) }

// buffer keeps the accounts of what is parked.
type buffer struct {
	limit        float64 // as a load
	all, history usage
	accounts     []account // by source, from Own up
	// copies counts the parked bundles that hold each message, by the prefix of its ID.
	copies map[uint64]int32
	// byAge holds the parked bundles that may hold news.
	byAge ranked.Queue[*news]
	// grown is true if the maps have held over keptRoom bundles.
	grown bool
	overflow
}

// account holds what one source has parked.
type account struct {
	parked ranked.Queue[*parked]
	usage
}

func (g *Graph) park(b *wire.Bundle, origin Origin) *parked {
	if g.parked == nil {
		g.parked, g.waiting = map[wire.ID]*parked{}, map[wire.ID][]*parked{}
		g.copies = map[uint64]int32{}
	}
	for int(origin.Source-Own) >= len(g.accounts) {
		g.accounts = append(g.accounts, account{})
	}
	p := &parked{Contents: b.Contents, Origin: origin, raw: b.Raw, messages: len(b.Messages), void: g.Gate.Void(b), spell: g.spell}
	g.parked[b.ID] = p
	g.gaps.remove(b.ID)
	g.accounts[p.Source-Own].parked.Set(p)
	p.news.of = p
	g.byAge.Set(&p.news)
	g.charge(p, 1)
	g.grown = g.grown || len(g.parked) > keptRoom
	return p
}

func (g *Graph) unpark(p *parked) {
	delete(g.parked, p.ID)
	if g.Awaits(p.ID) {
		g.gaps.add(p.ID)
	}
	g.accounts[p.Source-Own].parked.Remove(p)
	g.byAge.Remove(&p.news)
	g.charge(p, -1)
	if g.grown && len(g.parked) == 0 && len(g.waiting) == 0 { // a map never gives back its room
		g.parked, g.waiting, g.copies, g.accounts, g.byAge, g.gaps, g.grown = nil, nil, nil, nil, nil, idSet{}, false
	}
}

func (b *buffer) charge(p *parked, sign int) {
	b.accounts[p.Source-Own].add(p, sign)
	for _, id := range p.messageIDs() {
		b.copies[id.Prefix()] += int32(sign)
		if b.copies[id.Prefix()] == 0 {
			delete(b.copies, id.Prefix())
		}
	}
	b.all.add(p, sign)
	if p.History {
		b.history.add(p, sign)
	}
	b.noteRoom()
}

// victim returns the highest bundle of the source that has parked most. So one link cannot crowd out the
// others, and what is nearest to delivery stays.
func (b *buffer) victim() *parked {
	largest := &b.accounts[0]
	for i := range b.accounts {
		if b.accounts[i].load() > largest.load() {
			largest = &b.accounts[i]
		}
	}
	return largest.parked[0]
}

func (g *Graph) drop(p *parked) {
	g.unpark(p)
	g.stopAwaitingPass(p)
	same := func(other *parked) bool { return other == p }
	if p.lacks == 0 {
		g.ready, g.held = slices.DeleteFunc(g.ready, same), slices.DeleteFunc(g.held, same)
	}
	for _, id := range p.watched {
		if rest := slices.DeleteFunc(g.waiting[id], same); len(rest) > 0 {
			g.waiting[id] = rest
		} else {
			g.stopWaiting(id)
		}
	}
}

// Encloses reports whether a parked bundle holds the message id. It goes by a short hash, so it is only a hint.
func (b *buffer) Encloses(id wire.ID) bool { return b.copies[id.Prefix()] > 0 }

// Crowded reports whether late bundles should be released, to leave room for the history that is on its way.
func (b *buffer) Crowded() bool { return b.all.load() > lateShare*b.limit }

// Room is what a full buffer counts for, in bytes.
const Room = maxBytes

// Used returns how much of Room is taken.
func (b *buffer) Used() int64 { return int64(b.all.load() * Room) }

// SetRoom bounds the buffer to so much of Room, but always leaves enough for a few of the largest bundles.
func (g *Graph) SetRoom(bytes int64) {
	g.limit = min(max(float64(bytes)/Room, 1.0/64), 1)
	g.noteRoom()
	g.evict()
}

// Scaled returns a count of bundles, in proportion to the room that the buffer has.
func (b *buffer) Scaled(bundles float64) float64 { return bundles * b.limit }

// Fits reports whether so many more bundles of history would find room, if they all had to wait. Until much does, they need not.
func (g *Graph) Fits(bundles int) bool {
	return g.history.load() <= historyShare*g.limit || g.all.load()*(1+float64(bundles)/float64(len(g.parked))) <= g.limit
}

// Backlogged reports whether history waits for its stragglers in so much of the buffer that more should not be fetched.
func (b *buffer) Backlogged() bool {
	return b.all.load() > fullShare*b.limit && b.history.load() > historyShare*b.limit
}
