package channelserver

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// In a busy channel the first live seat packs all deposits, so that the log is one chain and each message is in it once. The
// other seats read that chain, and hold their copies of the deposits until it brings them. Lateness is no reason for them to
// pack. They forward a message that the first seat evidently lacks, and pack only if that seat is gone or ignores it. If two do
// pack one, IDs remove the duplicate.

const (
	// The packer gathers deposits for half a round trip, within these bounds.
	leastPackWait, longestPackWait = 100 * time.Millisecond, 400 * time.Millisecond
	// Up to maxUnpacked wait, and clients bring the rest again.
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
	// Followers have no crew that would cover for a packer that is dead or stalls. So the next seat does, once a bundle is overdue by coverAfter.
	coverAfter = 100 * time.Millisecond
	// It then packs at the usual pace for up to coverFor, by when it knows whether that seat is gone.
	coverFor = time.Second
	// A brisk packer gathers deposits for briskWait.
	briskWait = 40 * time.Millisecond
	// A follower often has a session only with the seat that it watches, and a handshake with the packer would take longer than
	// a detour. So the other seats forward its deposits after forwardStep.
	forwardStep = 10 * time.Millisecond
	// When an earlier seat comes back, clients take up to handOver to call it again.
	handOver = 15 * time.Second
	// Messages are forwarded at most every forwardEvery, in a call of about forwardBytes.
	forwardEvery, forwardBytes = 100 * time.Millisecond, 128 << 10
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
	// Followed is true while most members follow the keepers. The packer then does not wait for a carrier that the mesh holds back, and
	// the other seats forward all and soon cover for it. Brisk is true if the fleet also has egress to spare. Bundles then come sooner.
	Followed, Brisk bool
	// unpacked holds them, oldest first. They are next looked at at packAt.
	unpacked []deposit
	ids      map[wire.ID]bool
	packAt   mono.Time
	deposits flow.Meter
	// crowdedUntil is until when their rate counts as high.
	crowdedUntil mono.Time
	// Another node last packed one of them at othersAt. The latest that any other has packed came at othersUpTo.
	othersAt, othersUpTo mono.Time
	// None is forwarded before forwardAt.
	forwardAt mono.Time
	// The keeper does not count as the first live seat before leadsFrom.
	leadsFrom mono.Time
	// Until handsOverUntil it forwards all deposits that it does not pack.
	handsOverUntil mono.Time
	// coversFrom, unless 0, is when it began to cover for an earlier seat. No other node has packed since.
	coversFrom mono.Time
	lacks      bool
}

type deposit struct {
	*wire.Bundle
	// at is when it came, or was forwarded.
	at mono.Time
	// unshared is true if no sibling was sent it.
	forwarded, unshared bool
}

// Turn is what decides when a keeper packs.
type Turn struct {
	Seat int
	// First is true if no earlier seat is heard from, and Behind while the keeper reads what a sibling has logged.
	First, Behind bool
	// Carries is true if the keeper also packs deposits as the carrier, which it usually does sooner.
	Carries bool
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

// Leads reports whether the keeper is the first live seat. Acts is true if no earlier seat is heard from just now, and lag is as in
// a Turn. Keepers that are late hear from each other only now and then, so a short silence does not count.
func (p *Packer) Leads(now mono.Time, acts bool, lag time.Duration) bool {
	if !acts {
		p.leadsFrom = now.Add(lagSlack * lag)
	}
	leads := acts && now >= p.leadsFrom
	if leads {
		p.handsOverUntil = now.Add(handOver)
	}
	return leads
}

// Add takes a client's messages.
func (p *Packer) Add(now mono.Time, messages []*wire.Bundle) {
	if len(p.unpacked) == 0 {
		p.packAt, p.ids = now.Add(leastPackWait), map[wire.ID]bool{}
	}
	if p.Followed {
		p.packAt = min(p.packAt, now.Add(forwardStep))
	}
	unshared := rpc.GoesToOne(messages)
	for _, b := range messages {
		if !p.ids[b.ID] && len(p.unpacked) < maxUnpacked {
			p.unpacked, p.ids[b.ID] = append(p.unpacked, deposit{Bundle: b, at: now, unshared: unshared}), true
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

// Tick publishes as many as one bundle holds, once the oldest is due. It returns those that are to be forwarded to the packer.
func (p *Packer) Tick(now mono.Time, turn Turn, channel Publisher) (forward []*wire.Bundle) {
	wait := p.gathersFor(turn)
	if p.packAt = now.Add(wait / 4); turn.Syncing {
		return nil
	}
	p.drop(func(d deposit) bool {
		logged := channel.Logged(d.ID)
		if logged {
			p.othersAt, p.othersUpTo, p.coversFrom = now, max(p.othersUpTo, d.at), 0
		}
		return logged
	})
	messages, taken := p.gather(now, turn, wait, channel)
	if len(messages) > 0 && p.hurries(turn) && !p.covers(now) {
		p.coversFrom = now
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
	return p.takePassedBy(now, turn)
}

// gathersFor returns how long the oldest deposit waits for others to share its bundle.
func (p *Packer) gathersFor(turn Turn) time.Duration {
	switch {
	case p.hurries(turn) && p.Brisk:
		return briskWait
	case p.hurries(turn):
		return leastPackWait
	case turn.Carries && !p.Followed:
		return longestPackWait
	}
	return min(max(leastPackWait, turn.Trip/2), longestPackWait)
}

// hurries is false for a keeper that is late, since all of that costs CPU.
func (p *Packer) hurries(turn Turn) bool { return p.Followed && turn.Lag == 0 }

// Lacks reports whether a deposit that was due at the last Tick cites something that is neither in the log nor about to be packed.
func (p *Packer) Lacks() bool { return p.lacks }

// gather returns the messages of the next bundle, and their IDs. It returns none until the oldest has waited so long.
func (p *Packer) gather(now mono.Time, turn Turn, wait time.Duration, channel Publisher) (messages []*wire.Bundle, taken map[wire.ID]bool) {
	taken = map[wire.ID]bool{}
	named, bytes := map[wire.ID]bool{}, 0 // most messages cite the same heads
	unmet := func(id wire.ID) bool { return !named[id] && !channel.Logged(id) }
	absent := func(id wire.ID) bool { return unmet(id) && !p.ids[id] }
	p.lacks = false
	for _, d := range p.unpacked {
		full := bytes+len(d.Raw) > wire.MaxText/2 || len(named)+1+len(d.Cites) > wire.MaxMessages
		if full || len(messages) == 0 && (!d.forwarded || p.Followed) && now.Sub(d.at) < wait {
			break
		}
		if !p.isOwn(now, turn, d) {
			continue
		}
		if slices.ContainsFunc(d.Cites, unmet) {
			p.lacks = p.lacks || slices.ContainsFunc(d.Cites, absent)
			continue
		}
		for _, id := range d.Cites {
			named[id] = true
		}
		messages, taken[d.ID], named[d.ID], bytes = append(messages, d.Bundle), true, true, bytes+len(d.Raw)
	}
	return messages, taken
}

// takePassedBy returns the deposits that the packer lacks and has yet to be sent, as many as one call holds.
func (p *Packer) takePassedBy(now mono.Time, turn Turn) (messages []*wire.Bundle) {
	if turn.First || now < p.forwardAt && !p.hurries(turn) {
		return nil
	}
	bytes := 0
	for i := range p.unpacked {
		if d := &p.unpacked[i]; !d.forwarded && bytes < forwardBytes && (d.unshared || p.hurries(turn) || now < p.handsOverUntil || p.passed(turn, *d)) {
			d.at, d.forwarded, p.forwardAt = now, true, now.Add(forwardEvery)
			messages, bytes = append(messages, d.Bundle), bytes+len(d.Raw)
		}
	}
	return messages
}

// passed reports whether the packer has packed a message that came well after d.
func (p *Packer) passed(turn Turn, d deposit) bool {
	return !turn.Behind && p.othersUpTo.Sub(d.at) > turn.patience(passedBy)
}

// patience lengthens a wait for evidence by the keeper's lag and its seat.
func (t Turn) patience(wait time.Duration) time.Duration {
	return time.Duration(max(1, t.Seat)) * (wait + lagSlack*t.Lag)
}

// isOwn reports whether this keeper is the one to pack a deposit.
func (p *Packer) isOwn(now mono.Time, turn Turn, d deposit) bool {
	slack := lagSlack * turn.Lag
	if turn.First && (turn.Seat == 0 || turn.Carries || now.Sub(p.othersAt) >= takeOverWait+slack && now.Sub(d.at) >= slack) {
		return true
	}
	wait := idleFor
	if p.Followed {
		wait = p.gathersFor(turn) + coverAfter
	}
	idle := !turn.Behind && now.Sub(max(p.othersAt, d.at)) > turn.patience(wait)
	return idle || p.covers(now) && !turn.Behind || (d.forwarded || turn.First) && p.passed(turn, d)
}

func (p *Packer) covers(now mono.Time) bool {
	return p.coversFrom != 0 && now.Sub(p.coversFrom) < coverFor
}

func (p *Packer) drop(goes func(deposit) bool) {
	p.unpacked = slices.DeleteFunc(p.unpacked, func(d deposit) bool {
		gone := goes(d)
		if gone {
			delete(p.ids, d.ID)
		}
		return gone
	})
}
