package hosted

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// In a busy channel the first live seat packs all deposits, so that the log is one chain and each message is in it once. The
// other seats read that chain, and hold their copies of the deposits until it brings them. Lateness is no reason for them to
// pack: they do so only on evidence that the first seat is gone, or does not have a message. If two do pack one, IDs remove the duplicate.

const (
	// The packer gathers deposits for half a round trip, within these bounds.
	leastPackWait, longestPackWait = 100 * time.Millisecond, 400 * time.Millisecond
	// Up to maxUnpacked wait, and visitors bring the rest again.
	maxUnpacked = 4096
	// One whose deps have not come within depsWait is parked, so that its author is asked for them.
	depsWait = 2 * time.Second
	// manyDeposits a second make a channel busy, though its stream has stalled. So does a round trip of jammedTrip in a large one.
	manyDeposits, jammedTrip = 25, time.Second
	// A stall makes deposits rare too, so that is remembered for crowdMemory.
	crowdMemory = 5 * time.Second
	// With nobody to spread to, packing only makes the authors wait, as long as the log has no more than fewHeads.
	fewHeads = 24
	// A seat takes over from a silent one once no other has packed for takeOverWait.
	takeOverWait = 500 * time.Millisecond
	// A keeper that is late adds lagSlack times its lag to each of these waits.
	lagSlack = 8
	// The packer evidently lacks a message if it has packed one that came passedBy later, or nothing for idleFor. The
	// second seat after it waits for twice as long.
	passedBy, idleFor = time.Second, 2 * time.Second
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
	// crowdedUntil is until when their rate counts as high.
	crowdedUntil mono.Time
	// Another node last packed one of them at othersAt. The latest that any other has packed came at othersUpTo.
	othersAt, othersUpTo mono.Time
}

type deposit struct {
	*wire.Bundle
	at mono.Time
}

// Turn is what decides when a keeper packs.
type Turn struct {
	Seat int
	// First is true if no earlier seat is heard from, and Behind while the keeper reads what a sibling has logged.
	First, Behind bool
	// Trip is the channel's round trip. Syncing is true while the keeper's last bundle is on its way to the disk.
	Trip    time.Duration
	Syncing bool
	// Lag is by how much the keeper is late. Its siblings probably are too.
	Lag time.Duration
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
	if p.deposits.Rate(now, time.Second) >= manyDeposits {
		p.crowdedUntil = now.Add(crowdMemory)
	}
	busy := l.Busy || p.Crowded(now) || l.Large && l.Trip > jammedTrip
	return busy && (l.Large || l.Linked || l.Heads > fewHeads)
}

// Crowded reports whether deposits come so often that the channel is busy.
func (p *Packer) Crowded(now mono.Time) bool {
	return now < p.crowdedUntil
}

// Add takes a visitor's messages.
func (p *Packer) Add(now mono.Time, messages []*wire.Bundle) {
	if len(p.unpacked) == 0 {
		p.packAt, p.ids = now.Add(leastPackWait), map[wire.ID]bool{}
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

// Waits reports whether any deposit does.
func (p *Packer) Waits() bool { return len(p.unpacked) > 0 }

// Tick publishes as many as one bundle holds, once the oldest is due.
func (p *Packer) Tick(now mono.Time, turn Turn, channel Publisher) {
	wait := min(max(leastPackWait, turn.Trip/2), longestPackWait)
	if p.packAt = now.Add(wait / 4); turn.Syncing {
		return
	}
	p.drop(func(d deposit) bool {
		logged := channel.Logged(d.ID)
		if logged {
			p.othersAt, p.othersUpTo = now, max(p.othersUpTo, d.at)
		}
		return logged
	})
	var messages []*wire.Bundle
	taken, bytes, cites := map[wire.ID]bool{}, 0, 0
	unmet := func(id wire.ID) bool { return !taken[id] && !channel.Logged(id) }
	for _, d := range p.unpacked {
		full := bytes+len(d.Raw) > wire.MaxText/2 || cites+1+len(d.Cites) > wire.MaxMessages
		if full || !p.isOwn(now, turn, d) || len(messages) == 0 && now.Sub(d.at) < wait {
			break
		}
		if !slices.ContainsFunc(d.Cites, unmet) {
			messages, taken[d.ID], bytes, cites = append(messages, d.Bundle), true, bytes+len(d.Raw), cites+1+len(d.Cites)
		}
	}
	if len(messages) > 0 && !channel.Pack(messages) {
		p.unpacked, p.ids = nil, nil
	}
	p.drop(func(d deposit) bool {
		// What is parked stays alone for good. So that is only for deps that neither the backlog nor a sibling is about to bring.
		overdue := len(messages) == 0 && !turn.Behind && now.Sub(d.at) > depsWait && p.isOwn(now, turn, d)
		if overdue {
			channel.Park(d.Bundle)
		}
		return overdue || taken[d.ID]
	})
}

// isOwn reports whether this keeper is the one to pack a deposit.
func (p *Packer) isOwn(now mono.Time, turn Turn, d deposit) bool {
	slack := lagSlack * turn.Lag
	if turn.First && (turn.Seat == 0 || now.Sub(p.othersAt) >= takeOverWait+slack && now.Sub(d.at) >= slack) {
		return true
	}
	place := time.Duration(max(1, turn.Seat))
	return !turn.Behind && (p.othersUpTo.Sub(d.at) > place*(passedBy+slack) || now.Sub(max(p.othersAt, d.at)) > place*(idleFor+slack))
}

func (p *Packer) drop(goes func(deposit) bool) {
	p.unpacked = slices.DeleteFunc(p.unpacked, func(d deposit) bool {
		if goes(d) {
			delete(p.ids, d.ID)
		}
		return !p.ids[d.ID]
	})
}
