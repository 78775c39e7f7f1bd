// Package causal enforces causal order: a bundle enters the log only after all that it cites. Until then the bundle is
// parked, as its bytes, in one bounded buffer. Every member and keeper runs it on each bundle that arrives.
package causal

import (
	"errors"
	"math"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Log is where delivered bundles go.
type Log interface {
	// Has reports whether a bundle or a message was delivered.
	Has(id wire.ID) bool
	// Satisfied reports whether it was delivered or given up, so that a cite of it waits for nothing.
	Satisfied(id wire.ID) bool
	// IgnoresCites reports whether b lies in history that the member does not wait for.
	IgnoresCites(b *wire.Bundle) bool
	// Append delivers a bundle, or fails and changes nothing.
	Append(b *wire.Bundle) error
}

// Source is the account that a parked bundle is charged to: the slot of the link that it came on.
type Source int

// Own is the source of the bundles that this member makes.
const Own Source = -1

// Origin says how a bundle came.
type Origin struct {
	Source Source
	// History is true if a catch-up fetched it.
	History bool
	// At is when it came.
	At mono.Time
	// Delayed keeps it parked until Release is called with that time.
	Delayed bool
	// Urgent releases all that it depends on.
	Urgent bool
}

// Gap is a cite that is neither delivered nor parked, and the bundle that waits for it.
type Gap struct {
	ID, Of wire.ID
	Source Source
}

// Graph parks bundles and delivers them in causal order.
type Graph struct {
	// Opened holds the gaps that have opened since the caller last emptied it.
	Opened []Gap
	// Spilled holds the history that found no room, for the caller to fetch again and empty.
	Spilled []Gap
	// Evicted counts the bundles that were dropped for want of room.
	Evicted uint64
	// Gate lets all through, unless the caller sets another.
	Gate Gate
	// Recalls, if set, reports whether the log would leave out a message as had, though it no longer knows the ID.
	Recalls func(*wire.Message) bool

	log     Log
	codec   wire.Codec
	channel wire.ChannelID

	parked   map[wire.ID]*parked
	waiting  map[wire.ID][]*parked  // by what they wait for
	gaps     idSet                  // the keys of waiting that are not parked
	unpassed map[wire.Key][]*parked // lacking only a pass, by its author
	ready    []*parked              // to be looked at again, oldest first; they stay while the log fails
	held     []*parked              // lacking nothing, and waiting for Release
	oldest   mono.Time              // the least At in held
	released mono.Time              // the argument of a running Release
	buffer
}

// New returns an empty graph.
func New(log Log, codec wire.Codec, channel wire.ChannelID) *Graph {
	return &Graph{Gate: open{}, log: log, codec: codec, channel: channel, oldest: mono.Never, buffer: buffer{limit: 1}}
}

// Reset drops all that is parked.
func (g *Graph) Reset() {
	empty := New(g.log, g.codec, g.channel)
	empty.Evicted, empty.Gate, empty.Recalls = g.Evicted, g.Gate, g.Recalls
	*g = *empty
}

// Add delivers a verified bundle and all that waited for it, or parks it. An error is the log's: the
// bundles stay parked until Retry.
func (g *Graph) Add(b *wire.Bundle, origin Origin) error {
	if g.log.Has(b.ID) || g.parked[b.ID] != nil {
		return nil
	}
	origin.Urgent = origin.Urgent || g.pressing(b.ID) || origin.Delayed && slices.ContainsFunc(b.Contents.Messages, g.pressing)
	lacks := g.lacking(b)
	if _, unpassed := g.Gate.Unpassed(b); lacks == nil && !unpassed && !origin.delayed() && g.Deliver(b) == nil {
		return g.Retry()
	}
	if p := g.park(b, origin); lacks == nil {
		g.ready = append(g.ready, p)
	} else {
		g.watch(p, lacks)
	}
	defer g.evict()
	return g.Retry()
}

// Unpark drops a parked bundle that the caller is about to add again.
func (g *Graph) Unpark(id wire.ID) {
	if p := g.parked[id]; p != nil {
		g.drop(p)
	}
}

func (g *Graph) evict() {
	for g.all.load() > g.limit {
		victim := g.victim()
		if g.drop(victim); victim.History {
			g.Spilled = append(g.Spilled, Gap{ID: victim.ID, Source: victim.Source})
		}
		g.noteEviction(victim)
		g.Evicted++
	}
}

// pressing reports whether an urgent bundle waits for id.
func (g *Graph) pressing(id wire.ID) bool {
	return slices.ContainsFunc(g.waiting[id], func(p *parked) bool { return p.Urgent })
}

func (o Origin) delayed() bool { return o.Delayed && !o.Urgent }

// lacking returns the highest few cites of b that the log lacks. Its other cites count only once its parents
// are delivered, because they usually lie inside the parents' ancestors.
func (g *Graph) lacking(b *wire.Bundle) (lacks []wire.ID) {
	if g.log.IgnoresCites(b) {
		return nil
	}
	for _, cites := range [...][]wire.ID{b.Parents, b.Cites} {
		for _, id := range slices.Backward(cites) {
			if len(lacks) < maxWatched && g.waitsFor(b, id) {
				lacks = append(lacks, id)
			}
		}
		if lacks != nil || len(b.Parents) == len(b.Cites) {
			break
		}
	}
	return lacks
}

// waitsFor reports whether a cite holds b up. A message that the member has had by another way needs its deps no more,
// and by now everybody may have forgotten them.
func (g *Graph) waitsFor(b *wire.Bundle, cite wire.ID) bool {
	if g.log.Satisfied(cite) {
		return false
	}
	if slices.Contains(b.Parents, cite) {
		return true
	}
	excused := false
	for i, m := range slices.Concat(b.Messages, b.Omitted) {
		if m.ID != cite && !slices.Contains(m.Deps, cite) {
			continue
		}
		if excused = g.log.Has(m.ID) || i < len(b.Messages) && g.Recalls != nil && g.Recalls(&b.Messages[i]); !excused {
			break
		}
	}
	return !excused
}

func (g *Graph) watch(p *parked, lacks []wire.ID) {
	p.watched, p.lacks = lacks, len(lacks)
	for _, id := range lacks {
		if g.waiting[id] = append(g.waiting[id], p); g.parked[id] == nil {
			g.gaps.add(id)
			g.Opened = append(g.Opened, Gap{ID: id, Of: p.ID, Source: p.Source})
		}
	}
	if p.Urgent {
		g.hasten(p)
	}
}

// hasten makes urgent all the parked bundles that p waits for, however indirectly.
func (g *Graph) hasten(p *parked) {
	for stack := []*parked{p}; len(stack) > 0; {
		p, stack = stack[len(stack)-1], stack[:len(stack)-1]
		for _, id := range p.watched {
			cited := g.parked[id]
			if cited == nil && len(g.held) > 0 {
				cited = g.enclosing(id)
			}
			if cited != nil && !cited.Urgent {
				cited.Urgent, stack = true, append(stack, cited)
			}
		}
	}
	g.free(0)
}

// Hasten releases id and all that it depends on, as far as they are parked.
func (g *Graph) Hasten(id wire.ID) error {
	g.hasten(&parked{watched: []wire.ID{id}})
	return g.Retry()
}

// Oldest returns when the first came of the late bundles that wait for nothing else, or Never.
func (g *Graph) Oldest() mono.Time { return g.oldest }

// Release delivers the bundles that came late, up to a time.
func (g *Graph) Release(upTo mono.Time) error {
	g.released = upTo
	defer func() { g.released = 0 }()
	g.free(upTo)
	return g.Retry()
}

func (g *Graph) free(upTo mono.Time) {
	g.oldest = mono.Never
	g.held = slices.DeleteFunc(g.held, func(p *parked) bool {
		if !p.delayed() || p.At <= upTo {
			p.Delayed, g.ready = false, append(g.ready, p) // refusals may end this Retry before its turn
			return true
		}
		g.oldest = min(g.oldest, p.At)
		return false
	})
}

// Retry delivers the parked bundles that lack nothing. The log may refuse one and take the next, so
// one that fails goes to the back.
func (g *Graph) Retry() (err error) {
	for failures := 0; failures < min(len(g.ready), maxFailures); {
		p := g.ready[0]
		g.ready[0], g.ready = nil, g.ready[1:]
		if refusal := g.advance(p); refusal != nil {
			g.ready, err = append(g.ready, p), refusal
			failures++
		} else {
			failures = 0
		}
	}
	if len(g.ready) == 0 {
		return nil
	}
	return err
}

// advance delivers p, whose watched cites have come, or finds what else it waits for.
func (g *Graph) advance(p *parked) error {
	if g.log.Has(p.ID) {
		g.unpark(p)
		return nil
	}
	b := g.parse(p)
	author, unpassed := g.Gate.Unpassed(b)
	switch lacks := g.stillLacking(p, b); {
	case lacks != nil:
		g.watch(p, lacks)
	case unpassed:
		g.awaitPass(p, author)
	case p.delayed() && p.At > g.released:
		g.held, g.oldest = append(g.held, p), min(g.oldest, p.At)
	default:
		if err := g.Deliver(b); err != nil {
			return err
		}
		g.noteRelease(p)
		g.unpark(p)
	}
	return nil
}

func (g *Graph) parse(p *parked) *wire.Bundle {
	b, _ := g.codec.Parse(g.channel, p.raw) // these bytes have parsed before
	return b
}

// Recheck releases what waits for IDs that have become satisfied without an Append.
func (g *Graph) Recheck() error {
	g.forgetSurveys()
	for _, id := range ascending(g.waiting) {
		if g.log.Satisfied(id) {
			g.resolve(id)
		}
	}
	return g.Retry()
}

// unpackUnder is Unpack for the messages under a height. It parses all that may hold one.
func (g *Graph) unpackUnder(under uint64) error {
	for _, m := range g.Blocked(under, math.MaxInt) {
		if !g.isFree(m) {
			continue
		}
		if err := g.Add(m.Alone(), Origin{Source: Own}); err != nil {
			return err
		}
	}
	return nil
}

// Deliver delivers a new bundle that is known to lack nothing, or fails and keeps nothing. What waited
// for it is delivered by the next Retry.
func (g *Graph) Deliver(b *wire.Bundle) error {
	if err := g.log.Append(g.Gate.Redacted(b)); err != nil {
		return err
	}
	if len(g.waiting) > 0 {
		g.resolve(b.ID)
		for _, id := range b.Contents.Messages {
			g.resolve(id)
		}
	}
	return nil
}

func (g *Graph) resolve(id wire.ID) {
	waiters, ok := g.waiting[id]
	if !ok {
		return
	}
	g.stopWaiting(id)
	for _, p := range waiters {
		if p.lacks--; p.lacks == 0 {
			g.ready = append(g.ready, p)
		}
	}
}

func (g *Graph) stopWaiting(id wire.ID) {
	delete(g.waiting, id)
	g.gaps.remove(id)
}

// Drain delivers every parked message under a height that can be, whether it came late or in one bundle with others.
// It precedes giving up an ID of that height, so that nothing held here comes after what follows it.
func (g *Graph) Drain(under uint64) error {
	g.released = mono.Never
	defer func() { g.released = 0 }()
	g.free(mono.Never)
	return errors.Join(g.Retry(), g.unpackUnder(under))
}
