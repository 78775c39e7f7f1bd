package hosted

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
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
	// A backlog outlasts every seat's turn, so all three would pack it, and every member fetch it three times. While more than
	// backlog wait, each seat therefore has a share of the authors. The next steps in if none of those is packed for sharePatience.
	backlog, sharePatience = wire.MaxMessages, 3 * time.Second
	// After longestShared a message no longer waits for others, who may never get it.
	longestShared = time.Minute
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
	ids      map[wire.ID]bool
	packAt   mono.Time
	deposits flow.Meter
	// leftAt is since when each seat's share of a backlog has waited for others in vain.
	leftAt [fleet.Seats]mono.Time
	// packedAt is when anybody last packed one of them.
	packedAt mono.Time
}

type deposit struct {
	*wire.Bundle
	at mono.Time
}

// share returns the seat that packs it in a backlog.
func (d deposit) share() int { return int(d.Publisher[0]) % fleet.Seats }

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
		p.packAt, p.ids = now.Add(leastPackWait), map[wire.ID]bool{}
	}
	if len(p.unpacked) <= backlog {
		p.leftAt = [...]mono.Time{now, now, now}
	}
	for _, b := range messages {
		if !p.ids[b.ID] && len(p.unpacked) < maxUnpacked {
			p.unpacked, p.ids[b.ID] = append(p.unpacked, deposit{b, now}), true
		}
	}
}

// Holds reports whether a message waits to be packed.
func (p *Packer) Holds(id wire.ID) bool { return p.ids[id] }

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
	p.drop(func(d deposit) bool {
		logged := channel.Logged(d.ID)
		if logged {
			p.leftAt[d.share()], p.packedAt = now, now
		}
		return logged
	})
	delay := 2 * wait * time.Duration(turn.Seat)
	waiting, patience := len(p.unpacked), sharePatience+turn.Trip
	shared := func(d deposit) bool { return waiting > backlog && now.Sub(d.at) < longestShared }
	leaves := func(d deposit) bool {
		before := (turn.Seat + fleet.Seats - d.share()) % fleet.Seats
		return shared(d) && now.Sub(p.leftAt[d.share()]) < time.Duration(before)*patience
	}
	var messages []*wire.Bundle
	taken, bytes, cites := map[wire.ID]bool{}, 0, 0
	unmet := func(id wire.ID) bool { return !taken[id] && !channel.Logged(id) }
	for _, d := range p.unpacked {
		age := now.Sub(d.at) - delay
		if age < 0 || len(messages) == 0 && age < wait || bytes+len(d.Raw) > wire.MaxText/2 || cites+1+len(d.Cites) > wire.MaxMessages {
			break
		}
		if !leaves(d) && !slices.ContainsFunc(d.Cites, unmet) {
			messages, taken[d.ID], bytes, cites = append(messages, d.Bundle), true, bytes+len(d.Raw), cites+1+len(d.Cites)
		}
	}
	if len(messages) > 0 {
		if p.packedAt = now; !channel.Pack(messages) {
			p.unpacked, p.ids = nil, nil
		}
	}
	p.drop(func(d deposit) bool {
		// What is parked stays alone for good. While a backlog moves, the deps are probably in it.
		stalled := len(messages) == 0 && (!shared(d) || now.Sub(p.packedAt) > patience)
		overdue := stalled && !leaves(d) && now.Sub(d.at) > delay+depsWait
		if overdue {
			channel.Park(d.Bundle)
		}
		return overdue || taken[d.ID]
	})
}

func (p *Packer) drop(goes func(deposit) bool) {
	p.unpacked = slices.DeleteFunc(p.unpacked, func(d deposit) bool {
		if goes(d) {
			delete(p.ids, d.ID)
		}
		return !p.ids[d.ID]
	})
}
