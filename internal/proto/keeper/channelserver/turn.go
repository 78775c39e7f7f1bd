package channelserver

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// This file decides which seat packs a deposit.

const (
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
	// On busy processors, slow disks or long paths a sound packer's bundles come later than that. So the next seat also waits for
	// usualSlack times as long as they have lately taken. Each bundle moves that estimate by one part in usualRise, or in usualFall.
	usualSlack, usualRise, usualFall = 2, 4, 16
	// When an earlier seat comes back, clients take up to handOver to call it again.
	handOver = 15 * time.Second
)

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
	// Rejoins is true while the keeper catches up with a mesh that has gone on without the fleet. Its bundles would lie far under that stream.
	Rejoins bool
	// Lag is by how much the keeper is late. Its siblings probably are too.
	Lag time.Duration
}

// patience lengthens a wait for evidence by the keeper's lag and its seat.
func (t Turn) patience(wait time.Duration) time.Duration {
	return time.Duration(max(1, t.Seat)) * (wait + lagSlack*t.Lag)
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

// isOwn reports whether this keeper is the one to pack a deposit.
func (p *Packer) isOwn(now mono.Time, turn Turn, d deposit) bool {
	slack := lagSlack * turn.Lag
	if turn.First && (turn.Seat == 0 || turn.Carries || now.Sub(p.othersAt) >= takeOverWait+slack && now.Sub(d.at) >= slack) {
		return true
	}
	wait := idleFor
	if quick := p.coverWait(p.gathersFor(now, turn)); p.Followed && (p.parkedAt == 0 || now.Sub(p.parkedAt) > quick) {
		wait = quick
	}
	idle := !turn.Behind && now.Sub(max(p.othersAt, d.at)) > turn.patience(wait)
	return idle || p.covers(now) && !turn.Behind || (d.forwarded || turn.First) && p.passed(turn, d)
}

// passed reports whether the packer has packed a message that came well after d.
func (p *Packer) passed(turn Turn, d deposit) bool {
	return !turn.Behind && p.othersUpTo.Sub(d.at) > turn.patience(passedBy)
}

func (p *Packer) covers(now mono.Time) bool {
	return p.coversFrom != 0 && now.Sub(p.coversFrom) < coverFor
}

// coverWait returns after how long the second seat of a followed channel takes the packer for stalled.
func (p *Packer) coverWait(gathering time.Duration) time.Duration {
	return min(max(gathering+coverAfter, usualSlack*p.usual), idleFor)
}

// noteWait takes the time for which another node's bundle was awaited.
func (p *Packer) noteWait(wait time.Duration) {
	if excess := min(wait, idleFor) - p.usual; excess > 0 {
		p.usual += excess / usualRise
	} else {
		p.usual += excess / usualFall
	}
}

// SiblingParked notes that a sibling's bundle has come, and waits for something that the log lacks. So that sibling has not stalled.
func (p *Packer) SiblingParked(now mono.Time) { p.parkedAt = now }

// PackedTwice notes that a sibling's bundle has brought messages which the log had. So that sibling is at work, though a keeper
// that covers for it has packed its deposits first.
func (p *Packer) PackedTwice(now mono.Time) {
	if p.coversFrom != 0 {
		p.noteWait(now.Sub(p.coversFrom) + p.coverWait(p.gathersFor(now, Turn{})))
	}
	p.othersAt, p.coversFrom = now, 0
}
