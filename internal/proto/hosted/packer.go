package hosted

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// The first seat gathers deposits for half a round trip, within these bounds. Each later seat leaves them to the one
	// before for twice that.
	leastPackWait, longestPackWait = 100 * time.Millisecond, 400 * time.Millisecond
	// Up to maxUnpacked wait, and visitors bring the rest again.
	maxUnpacked = 4096
	// One whose deps have not come within depsWait is parked, so that its author is asked for them.
	depsWait = 2 * time.Second
	// manyDeposits a second make a channel busy, though its stream has stalled. So does a round trip of jammedTrip in a large one.
	manyDeposits, jammedTrip = 25, time.Second
	// With nobody to spread to, packing only makes the authors wait, as long as the log has no more than fewHeads.
	fewHeads = 24
)

// Publisher is what a Packer needs of its channel.
type Publisher interface {
	// Logged reports whether id is delivered.
	Logged(id wire.ID) bool
	// Pack delivers and spreads one bundle of the messages, and reports whether the log has taken it.
	Pack(messages []*wire.Bundle) bool
	// Park takes a message alone.
	Park(*wire.Bundle)
}

// Packer holds the deposits that a keeper is to pack, since the channel has no crew or that is slow. Its zero value holds none.
type Packer struct {
	// unpacked holds them, oldest first. They are next looked at at packAt.
	unpacked []deposit
	packAt   mono.Time
	deposits flow.Meter
}

type deposit struct {
	*wire.Bundle
	at mono.Time
}

// Turn is what decides when a keeper packs.
type Turn struct {
	Seat int
	// Trip is the channel's round trip. Syncing is true while the keeper's last bundle is on its way to the disk.
	Trip    time.Duration
	Syncing bool
}

// Load is what decides whether deposits are packed at all.
type Load struct {
	// Linked is true if the keeper has a link to a phone.
	Busy, Large, Linked bool
	Heads               int
	Trip                time.Duration
}

// Wanted counts a deposit, and reports whether it should be packed.
func (p *Packer) Wanted(now mono.Time, l Load) bool {
	p.deposits.Add(now, time.Second, 1)
	busy := l.Busy || p.deposits.Rate(now, time.Second) >= manyDeposits || l.Large && l.Trip > jammedTrip
	return busy && (l.Large || l.Linked || l.Heads > fewHeads)
}

// Add takes a visitor's messages.
func (p *Packer) Add(now mono.Time, messages []*wire.Bundle) {
	if len(p.unpacked) == 0 {
		p.packAt = now.Add(leastPackWait)
	}
	for _, b := range messages[:min(len(messages), maxUnpacked-len(p.unpacked))] {
		p.unpacked = append(p.unpacked, deposit{b, now})
	}
}

// Holds reports whether a message waits to be packed.
func (p *Packer) Holds(id wire.ID) bool {
	return slices.ContainsFunc(p.unpacked, func(d deposit) bool { return d.ID == id })
}

// Deadline returns when Tick is next due.
func (p *Packer) Deadline() mono.Time {
	if len(p.unpacked) == 0 {
		return mono.Never
	}
	return p.packAt
}

// Tick publishes as many as one bundle holds, once the oldest is due.
func (p *Packer) Tick(now mono.Time, turn Turn, channel Publisher) {
	wait := min(max(leastPackWait, turn.Trip/2), longestPackWait)
	if p.packAt = now.Add(wait / 4); turn.Syncing {
		return
	}
	delay := 2 * wait * time.Duration(turn.Seat)
	var messages []*wire.Bundle
	taken, bytes, cites := map[wire.ID]bool{}, 0, 0
	unmet := func(id wire.ID) bool { return !taken[id] && !channel.Logged(id) }
	for _, d := range p.unpacked {
		age := now.Sub(d.at) - delay
		if age < 0 || len(messages) == 0 && age < wait || bytes+len(d.Raw) > wire.MaxText/2 || cites+1+len(d.Cites) > wire.MaxMessages {
			break
		}
		if unmet(d.ID) && !slices.ContainsFunc(d.Cites, unmet) {
			messages, taken[d.ID], bytes, cites = append(messages, d.Bundle), true, bytes+len(d.Raw), cites+1+len(d.Cites)
		}
	}
	if len(messages) > 0 && !channel.Pack(messages) {
		p.unpacked = nil
	}
	p.unpacked = slices.DeleteFunc(p.unpacked, func(d deposit) bool {
		overdue := len(messages) == 0 && now.Sub(d.at) > delay+depsWait
		if overdue {
			channel.Park(d.Bundle)
		}
		return overdue || !unmet(d.ID)
	})
}
