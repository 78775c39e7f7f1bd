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
	// A brisk packer gathers deposits for briskWait.
	briskWait = 40 * time.Millisecond
	// A follower often has a session only with the seat that it watches, and a handshake with the packer would take longer than
	// a detour. So the other seats forward its deposits after forwardStep.
	forwardStep = 10 * time.Millisecond
	// A bundle may not cite the last until that is on disk. With a backlog, the packer looks every backlogStep whether it is.
	backlogStep = 2 * time.Millisecond
	// A backlog is remembered for floodMemory.
	floodMemory = time.Second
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
	// Parks reports whether a bundle is parked.
	Parks(id wire.ID) bool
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
	// news holds the IDs that have entered the log since the last Tick.
	news map[wire.ID]bool
	// backlog is true if the last bundle had no room for all that were due.
	backlog bool
	// Until floodedUntil more is deposited than the mesh's carrier can take, so the packer does not wait for that.
	floodedUntil mono.Time
	deposits     flow.Meter
	// crowdedUntil is until when their rate counts as high.
	crowdedUntil mono.Time
	// Another node last packed one of them at othersAt. The latest that any other has packed came at othersUpTo.
	othersAt, othersUpTo mono.Time
	// parkedAt is when a sibling's bundle last came that the log could not take yet, or 0.
	parkedAt mono.Time
	// usual is about how long the oldest deposit has lately waited here for another node's bundle.
	usual time.Duration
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
	// awaits, unless zero, is a cite that the log lacks. The others are not looked up until it has come.
	awaits wire.ID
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

// Add takes a client's messages, which the log lacks.
func (p *Packer) Add(now mono.Time, messages []*wire.Bundle) {
	if len(p.unpacked) == 0 {
		p.packAt, p.ids, p.news = now.Add(leastPackWait), map[wire.ID]bool{}, map[wire.ID]bool{}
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

// Delivered takes each bundle that enters the log.
func (p *Packer) Delivered(b *wire.Bundle) {
	if !p.Waits() {
		return
	}
	p.news[b.ID] = true
	for _, id := range b.Contents.Messages {
		p.news[id] = true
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
	wait := p.gathersFor(now, turn)
	defer p.planTick(now, wait)
	if turn.Syncing {
		return nil
	}
	if p.takeNews(now); turn.Rejoins {
		p.backlog = false
		return nil
	}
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
		// Parts of an outbox may have come alone by the mesh, and be parked. Each would hold up the rest of it for one more bundle.
		overdue = overdue || d.unshared && d.awaits != wire.ID{} && channel.Parks(d.awaits)
		if overdue {
			channel.Park(d.Bundle)
		}
		return overdue || taken[d.ID]
	})
	return p.takePassedBy(now, turn)
}

func (p *Packer) planTick(now mono.Time, wait time.Duration) {
	if p.packAt = now.Add(wait / 4); p.backlog {
		p.packAt, p.floodedUntil = now.Add(backlogStep), now.Add(floodMemory)
	}
}

// takeNews drops the deposits that another node has packed, and releases those that waited for what has come.
func (p *Packer) takeNews(now mono.Time) {
	if len(p.news) == 0 {
		return
	}
	oldest := mono.Never
	p.drop(func(d deposit) bool {
		if p.news[d.ID] {
			p.othersAt, p.othersUpTo, p.coversFrom, oldest = now, max(p.othersUpTo, d.at), 0, min(oldest, d.at)
		}
		return p.news[d.ID]
	})
	if oldest != mono.Never {
		p.noteWait(now.Sub(oldest))
	}
	for i := range p.unpacked {
		if d := &p.unpacked[i]; p.news[d.awaits] {
			d.awaits = wire.ID{}
		}
	}
	clear(p.news)
}

// gathersFor returns how long the oldest deposit waits for others to share its bundle.
func (p *Packer) gathersFor(now mono.Time, turn Turn) time.Duration {
	switch {
	case p.hurries(turn) && p.Brisk:
		return briskWait
	case p.hurries(turn):
		return leastPackWait
	case turn.Carries && !p.Followed && now >= p.floodedUntil:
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
	unmet := func(id wire.ID) bool { return !named[id] && (p.ids[id] || !channel.Logged(id)) }
	p.lacks, p.backlog = false, false
	for i := range p.unpacked {
		d := &p.unpacked[i]
		full := bytes+len(d.Raw) > wire.MaxText/2 || len(named)+1+len(d.Cites) > wire.MaxMessages
		if full || len(messages) == 0 && (!d.forwarded || p.Followed) && now.Sub(d.at) < wait {
			p.backlog = full && len(messages) > 0
			break
		}
		if !p.isOwn(now, turn, *d) {
			continue
		}
		if d.awaits == (wire.ID{}) || named[d.awaits] {
			d.awaits = firstOf(d.Cites, unmet)
		}
		if d.awaits != (wire.ID{}) {
			p.lacks = p.lacks || !p.ids[d.awaits]
			continue
		}
		for _, id := range d.Cites {
			named[id] = true
		}
		messages, taken[d.ID], named[d.ID], bytes = append(messages, d.Bundle), true, true, bytes+len(d.Raw)
	}
	return messages, taken
}

// firstOf returns the first ID that passes a test, or zero.
func firstOf(ids []wire.ID, passes func(wire.ID) bool) wire.ID {
	if at := slices.IndexFunc(ids, passes); at >= 0 {
		return ids[at]
	}
	return wire.ID{}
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

func (p *Packer) drop(goes func(deposit) bool) {
	p.unpacked = slices.DeleteFunc(p.unpacked, func(d deposit) bool {
		gone := goes(d)
		if gone {
			delete(p.ids, d.ID)
		}
		return gone
	})
}
