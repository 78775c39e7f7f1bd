// Package batch packs the messages that authors hand over into bundles. It pools the messages, answers each with a credit,
// and takes them in fair turns, as fast as the channel delivers them. A busy channel's carrier and its standbys run it.
package batch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Log is a read-only view of the member's log.
type Log interface {
	// Has reports whether id needs no publishing any more.
	Has(id wire.ID) bool
	// Citable reports whether id is delivered and on disk.
	Citable(id wire.ID) bool
	// Late returns about how many messages of a late branch are parked.
	Late() int
	// Heads returns the heads on disk, in ascending order.
	Heads() []wire.ID
}

// Config is what a Pool works with.
type Config struct {
	Channel wire.ChannelID
	Codec   wire.Codec
	Out     pace.Sender
	Log     Log
}

// source is where messages come from. Turns and room go by source, since a pooled message's signature is not
// checked until it is published, and keys are free.
type source struct {
	route        election.Route
	count, bytes int
	turns        int // taken in the present gathering
	sampledAt    mono.Time
	// returning is true while its messages are ones that it wrote when it was away.
	returning bool
}

type pooled struct {
	message *wire.Bundle
	source  *source
	// seenAt is when its last copy came, and ackedAt when the first of that hand-over did.
	seenAt, ackedAt mono.Time
	// wait is the one that its last answer stated.
	wait time.Duration
	turn int
	gone bool
}

type partial struct {
	from   election.Route
	prefix uint64
	raw    []byte
	held   uint
}

// Pool holds the messages that one member of a crew has been handed.
type Pool struct {
	Config
	// Rivalled says that another carrier's stream reaches the same members. Each then publishes half as often.
	Rivalled bool

	queue    []*pooled // with some that are gone, until the next sweep
	byPrefix map[uint64]*pooled
	sources  map[election.Route]*source
	partials []partial
	bytes    int
	// competing counts the sources that have a backlog.
	competing int
	// returningRate is the bytes a second that a crowd of returning authors gets until it is done, or 0 if there is none.
	returningRate float64
	handed        flow.Meter
	// heavy says that messages came faster than heavyCount allows, as of the last bundle.
	heavy bool
	// carried counts the bundles' bytes, and filling is the bytes a second at which messages came, as of the last.
	carried flow.Meter
	filling float64

	brake                brake
	trip                 time.Duration
	publishedAt, sweptAt mono.Time
	// filledAt is when the pool last ceased to be empty.
	filledAt mono.Time
	// notBefore postpones the next bundle. The stream is full for a while after several that leave messages of
	// several sources behind. The last that left none was published at roomAt.
	notBefore, fullUntil, roomAt mono.Time
	heads                        heads
	rejected                     uint64
}

// New returns an empty pool.
func New(config Config) *Pool {
	return &Pool{
		Config: config, byPrefix: map[uint64]*pooled{}, sources: map[election.Route]*source{},
		brake: brake{rate: startRate}, publishedAt: mono.LongAgo,
	}
}

// Hand takes a fragment, and returns the answer that a publisher owes for it, if any. Trip is the usual round trip.
func (p *Pool) Hand(now mono.Time, from election.Route, hand frame.Hand, trip time.Duration) (ack frame.Ack, owed bool) {
	p.trip = trip
	if m := p.byPrefix[hand.Prefix]; m != nil {
		// The copies of one hand-over get one answer. A later one means that the answer was lost.
		if m.seenAt = now; now.Sub(m.ackedAt) < trip/2 {
			return frame.Ack{}, false
		}
		p.sample(now, m.source, hand.Progress)
		return p.answer(now, m), true
	}
	raw := p.assemble(from, hand)
	if raw == nil {
		return frame.Ack{}, false
	}
	b, err := p.Codec.Parse(p.Channel, raw)
	if err != nil || !b.Solo() || b.ID.Prefix() != hand.Prefix {
		p.rejected++
		return frame.Ack{}, false
	}
	ack = p.take(now, source{route: from, returning: hand.Returning}, b, trip)
	p.sample(now, p.sources[from], hand.Progress)
	return ack, true
}

// sample lets each source count only a few times in a move of the brake, however much it sends.
func (p *Pool) sample(now mono.Time, s *source, progress frame.Progress) {
	if s == nil {
		return
	}
	if s.returning = progress.Returning; now.Sub(s.sampledAt) >= brakeEvery/4 {
		s.sampledAt = now
		p.brake.sample(now, progress)
	}
}

// assemble returns the message once all its fragments have come.
func (p *Pool) assemble(from election.Route, hand frame.Hand) []byte {
	if hand.Size == len(hand.Data) {
		return slices.Clone(hand.Data)
	}
	at := slices.IndexFunc(p.partials, func(a partial) bool { return a.prefix == hand.Prefix && len(a.raw) == hand.Size && a.from == from })
	if at < 0 {
		p.partials = append(p.partials[max(0, len(p.partials)+1-maxPartial):], partial{from: from, prefix: hand.Prefix, raw: make([]byte, hand.Size)})
		at = len(p.partials) - 1
	}
	a := &p.partials[at]
	copy(a.raw[hand.Index*frame.FragmentLen:], hand.Data)
	if a.held |= 1 << hand.Index; bits.OnesCount(a.held) < frame.Fragments(hand.Size) {
		return nil
	}
	raw := a.raw
	p.partials = slices.Delete(p.partials, at, at+1)
	return raw
}

// Take pools a whole message, and returns the answer to it.
func (p *Pool) Take(now mono.Time, from election.Route, b *wire.Bundle, trip time.Duration) frame.Ack {
	return p.take(now, source{route: from}, b, trip)
}

func (p *Pool) take(now mono.Time, from source, b *wire.Bundle, trip time.Duration) frame.Ack {
	if p.trip = trip; now.Sub(p.sweptAt) >= brakeEvery {
		p.sweep(now, false)
	}
	prefix, s := b.ID.Prefix(), cmp.Or(p.sources[from.route], &from)
	switch m := p.byPrefix[prefix]; {
	case m != nil:
		m.seenAt = now
		return p.answer(now, m)
	case p.Log.Has(b.ID):
		return frame.Ack{Prefix: prefix, Outcome: frame.Published, Credit: p.credit(now, s)}
	case !p.hasRoom(s):
		// It waits for room, and not for the stream to reach the authors. A crowd that has just returned is far behind that.
		credit := p.credit(now, s)
		credit.Wait -= p.brake.last.lag
		return frame.Ack{Prefix: prefix, Outcome: frame.Refused, Credit: credit}
	}
	p.handed.Add(now, looseMemory, 1)
	return p.answer(now, p.add(now, s, b))
}

func (p *Pool) add(now mono.Time, s *source, b *wire.Bundle) *pooled {
	if len(p.byPrefix) == 0 {
		p.filledAt = now
	}
	m := &pooled{message: b, source: s, seenAt: now}
	p.queue, p.byPrefix[b.ID.Prefix()], p.sources[s.route] = append(p.queue, m), m, s
	p.count(s, 1, len(b.Raw))
	p.notBefore = min(p.notBefore, max(now, p.publishedAt.Add(p.gap())))
	return m
}

// hasRoom keeps the second half of the pool for sources that have little in it, and are live.
func (p *Pool) hasRoom(s *source) bool {
	if s.count < backlogged && !s.returning {
		return len(p.byPrefix) < maxPooled && p.bytes < maxPoolBytes
	}
	return len(p.byPrefix) < maxPooled/2 && p.bytes < maxPoolBytes/2 && s.bytes < frame.MaxWindow
}

func (p *Pool) count(s *source, messages, bytes int) {
	if s.count >= backlogged {
		p.competing--
	}
	s.count, s.bytes, p.bytes = s.count+messages, s.bytes+bytes, p.bytes+bytes
	if s.count >= backlogged {
		p.competing++
	} else if s.count == 0 {
		delete(p.sources, s.route)
	}
}

func (p *Pool) answer(now mono.Time, m *pooled) frame.Ack {
	ack := frame.Ack{Prefix: m.message.ID.Prefix(), Credit: p.credit(now, m.source)}
	for _, dep := range m.message.Cites {
		if p.lacks(dep) {
			ack.Outcome, ack.Dep = frame.Lacks, dep
		}
	}
	if ack.Outcome == frame.Lacks { // the dep may be at the end of a branch
		ack.Credit.Wait += mono.Seconds(float64(p.Log.Late()*usualMessage) / min(p.brake.rate, leastReturning))
	}
	m.ackedAt, m.wait = now, ack.Credit.Wait
	return ack
}

// credit shares out what the stream carries in twice the time that a message takes to come back.
func (p *Pool) credit(now mono.Time, s *source) frame.Credit {
	rate, back := p.brake.rate, p.gap()+max(p.brake.last.lag, p.trip)+p.trip
	full := now < p.fullUntil
	if full {
		// A new carrier has yet to hear how fast its bundles are delivered.
		rate = max(leastRate, p.brake.delivery(now), p.carried.Rate(now, time.Second))
	}
	if s.returning && p.returningRate > 0 {
		rate = min(rate, p.returningRate)
	}
	ahead := min(p.bytes, max(s.bytes, leastWindow/8)*len(p.sources))
	return frame.Credit{
		Window: max(leastWindow, min(int(2*rate*min(back, time.Second).Seconds())/max(1, p.competing), frame.MaxWindow)),
		Wait:   back + mono.Seconds(float64(ahead)/rate) + p.Out.Wait(now, pace.Publish),
		Full:   full,
	}
}

// Delivered drops the messages of a bundle that has entered the log.
func (p *Pool) Delivered(b *wire.Bundle) {
	for i, prefix := range b.Prefixes {
		if m := p.byPrefix[prefix]; m != nil && m.message.ID == b.Messages[i].ID {
			p.drop(m)
		}
	}
}

func (p *Pool) drop(m *pooled) {
	m.gone = true
	delete(p.byPrefix, m.message.ID.Prefix())
	p.count(m.source, -1, -len(m.message.Raw))
}

// sweep drops the messages whose authors have stopped asking, or have them published. An author asks again only
// after the wait that it was told, however fast the stream has since become.
func (p *Pool) sweep(now mono.Time, force bool) {
	p.sweptAt = now
	keep := max(leastKeep, keepTrips*p.trip)
	p.queue = slices.DeleteFunc(p.queue, func(m *pooled) bool {
		if !m.gone && (now.Sub(m.seenAt) > keep+4*m.wait || force && p.Log.Has(m.message.ID)) {
			p.drop(m)
		}
		return m.gone
	})
}

// Pending returns how long ago the pool was last empty.
func (p *Pool) Pending(now mono.Time) time.Duration {
	if len(p.byPrefix) == 0 {
		return 0
	}
	return now.Sub(p.filledAt)
}

// Overtaken takes the Pending of a carrier's beat, and drops the messages that the carrier has published by its word.
// If it dies, its standby so does not publish them again while they are still spreading. An author hands over
// afresh what the carrier never got.
func (p *Pool) Overtaken(now mono.Time, pending time.Duration) {
	before := now.Add(-pending - p.trip/2)
	for _, m := range p.queue {
		if !m.gone && m.ackedAt < before {
			p.drop(m)
		}
	}
}

// Stalled reports whether the stream reaches most authors, and yet they cannot deliver it. Its bundles then
// cite something that only this member has, or has given up.
func (p *Pool) Stalled() bool { return p.brake.stalled }

// TakeRejected returns how many malformed and forged messages have been dropped since the last call.
func (p *Pool) TakeRejected() (count uint64) {
	count, p.rejected = p.rejected, 0
	return count
}
