package causal

import (
	"maps"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Holds reports whether the bundle id is parked.
func (g *Graph) Holds(id wire.ID) bool { return g.parked[id] != nil }

// Parked returns the parked bundle id, or nil.
func (g *Graph) Parked(id wire.ID) *wire.Bundle {
	if p := g.parked[id]; p != nil {
		return g.parse(p)
	}
	return nil
}

// Enclosed returns the message id if a parked, packed bundle holds it, or else nil.
func (g *Graph) Enclosed(id wire.ID) *wire.Message {
	if p := g.enclosing(id); p != nil {
		return g.parse(p).Find(id)
	}
	return nil
}

// Enclosing returns the parked, packed bundle that holds the message id, if one does.
func (g *Graph) Enclosing(id wire.ID) (wire.ID, bool) {
	if p := g.enclosing(id); p != nil {
		return p.ID, true
	}
	return wire.ID{}, false
}

func (g *Graph) enclosing(id wire.ID) *parked {
	if !g.Encloses(id) {
		return nil
	}
	for i := range g.accounts {
		for _, p := range g.accounts[i].parked {
			if p.ID.Height > id.Height && p.MayHold(id) && slices.Contains(p.Messages, id) {
				return p
			}
		}
	}
	return nil
}

// Awaits reports whether a parked bundle waits for id.
func (g *Graph) Awaits(id wire.ID) bool { return len(g.waiting[id]) > 0 }

// Pressing reports whether an urgent bundle does.
func (g *Graph) Pressing(id wire.ID) bool { return g.pressing(id) }

// ReleaseLowest delivers the lowest of the late bundles that wait for nothing else. There must be one.
func (g *Graph) ReleaseLowest() error {
	slices.MinFunc(g.held, func(a, b *parked) int { return a.ID.Compare(b.ID) }).Delayed = false
	g.free(0)
	return g.Retry()
}

// Waiter returns the gap id as the first bundle that waits for it sees it. One must wait.
func (g *Graph) Waiter(id wire.ID) Gap {
	p := g.waiting[id][0]
	return Gap{ID: id, Of: p.ID, Source: p.Source}
}

// Gaps returns all that parked bundles wait for and is not parked itself, in ascending order.
// It is called for nearly every packet, so its cost does not depend on how much is parked.
func (g *Graph) Gaps() []wire.ID { return g.gaps.list() }

// ascending returns a map's keys in order. A question to the log may read the disk, so none is asked in a map's order.
func ascending[V any](m map[wire.ID]V) []wire.ID {
	return slices.SortedFunc(maps.Keys(m), wire.ID.Compare)
}

// Needed returns every ID that some parked message, or one of the bundles wanted, will have to wait for, and that no parked
// bundle is or holds, in ascending order.
func (g *Graph) Needed(wanted ...wire.ID) []wire.ID {
	needed, here := map[wire.ID]bool{}, map[wire.ID]bool{}
	// A bundle is higher than all that it cites, so going down meets each after those that need it.
	for _, id := range slices.Backward(ascending(g.parked)) {
		p := g.parked[id]
		here[id] = true
		for _, message := range p.Messages {
			here[message] = true
		}
		if needed[id] || g.holdsNews(p) || slices.Contains(wanted, id) {
			for _, cite := range g.surveyOf(p).needs {
				needed[cite] = true
			}
		}
	}
	return slices.DeleteFunc(ascending(needed), func(id wire.ID) bool { return here[id] })
}

// HeadsUnder returns the parked bundles under a height that no other waits for, in no order.
func (g *Graph) HeadsUnder(height uint64) (ids []wire.ID) {
	for id := range g.parked {
		if id.Height < height && !g.Awaits(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Messages returns how many messages are parked, each once. It leaves out the bundles that came before ParkedSince: all their
// messages have come another way, and they may stay for long.
func (g *Graph) Messages() int {
	since, delivered := g.ParkedSince(), map[uint64]bool{}
	for _, p := range g.parked {
		if p.At < since {
			for _, id := range p.messageIDs() {
				delivered[id.Prefix()] = true
			}
		}
	}
	return len(g.copies) - len(delivered)
}

// Blocked returns up to limit of the parked messages under a height that the log lacks, lowest first.
func (g *Graph) Blocked(under uint64, limit int) []*wire.Message {
	return g.blocked(under, limit, true)
}

// Waiting is Blocked at any height, without the bundles that are void.
func (g *Graph) Waiting(limit int) []*wire.Message { return g.blocked(math.MaxUint64, limit, false) }

func (g *Graph) blocked(under uint64, limit int, withVoid bool) (blocked []*wire.Message) {
	within := map[wire.ID]*parked{}
	for i := range g.accounts {
		for _, p := range g.accounts[i].parked {
			for _, id := range p.messageIDs() {
				if id.Height < under && (withVoid || !p.void) && !g.log.Has(id) {
					within[id] = p
				}
			}
		}
	}
	parsed := map[*parked]*wire.Bundle{}
	for _, id := range ascending(within)[:min(limit, len(within))] {
		p := within[id]
		if parsed[p] == nil {
			parsed[p] = g.parse(p)
		}
		blocked = append(blocked, parsed[p].Find(id))
	}
	return blocked
}

func (p *parked) messageIDs() []wire.ID {
	if len(p.Messages) < p.messages {
		return []wire.ID{p.ID}
	}
	return p.Messages
}

// Blocks reports whether a message that the log lacks, or one of the bundles wanted, waits for id, however indirectly.
func (g *Graph) Blocks(id wire.ID, wanted ...wire.ID) bool {
	return slices.ContainsFunc(g.behind(id), func(p *parked) bool { return g.holdsNews(p) || slices.Contains(wanted, p.ID) })
}

// Abandon drops the bundles that wait for id, however indirectly.
func (g *Graph) Abandon(id wire.ID) {
	for _, p := range g.behind(id) {
		g.drop(p)
	}
}

// AuthorsBehind counts the authors of the messages whose bundles wait for id, however indirectly.
func (g *Graph) AuthorsBehind(id wire.ID) int {
	authors := map[wire.Key]bool{}
	for _, p := range g.behind(id) {
		b := g.parse(p)
		for i := range b.Messages {
			authors[b.Messages[i].Author] = true
		}
	}
	return len(authors)
}

// Ahead returns all that the parked bundle id waits for, however indirectly.
func (g *Graph) Ahead(id wire.ID) map[wire.ID]bool {
	awaited := map[wire.ID]bool{}
	for queue := []wire.ID{id}; len(queue) > 0; queue = queue[1:] {
		p := g.parked[queue[0]]
		if p == nil {
			continue
		}
		for _, cite := range p.watched {
			if !awaited[cite] {
				awaited[cite], queue = true, append(queue, cite)
			}
		}
	}
	return awaited
}

// behind returns each bundle that waits for id, or for another that does.
func (g *Graph) behind(id wire.ID) (found []*parked) {
	seen := map[*parked]bool{}
	for cited := []wire.ID{id}; len(cited) > 0; cited = cited[1:] {
		for _, p := range g.waiting[cited[0]] {
			if !seen[p] {
				seen[p], found, cited = true, append(found, p), append(cited, p.ID)
			}
		}
	}
	return found
}

// Copies is Messages, counting one that is in several bundles each time. It takes no work.
func (g *Graph) Copies() int { return g.all.messages }

// Bytes returns what the parked bundles take.
func (g *Graph) Bytes() int { return g.all.bytes }

// Standing yields the parked bundles, lowest first, without those that are void or have yet to be redacted.
func (g *Graph) Standing(yield func(id wire.ID, raw []byte) bool) {
	for _, id := range g.Between(0, math.MaxUint64) {
		if b := g.Parked(id); b != nil && !g.parked[id].void && g.Gate.Redacted(b) == b && !yield(id, b.Raw) {
			return
		}
	}
}

// Between returns the IDs of the parked bundles from one height up to another, in ascending order.
func (g *Graph) Between(from, below uint64) (ids []wire.ID) {
	for id := range g.parked {
		if from <= id.Height && id.Height < below {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, wire.ID.Compare)
	return ids
}
