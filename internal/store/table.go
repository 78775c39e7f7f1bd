package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// table describes a segment's records in memory, until the segment has an index. It keeps nothing for
// each message but what the bundles share.
type table struct {
	records []record
	sorted  []slot
	// packed lists the packed bundles that hold messages, by height.
	packed []span
	// spread is the greatest distance in height between a bundle and one of its messages that is not late.
	spread uint64
	// late lists the messages that lie over maxSpread below their bundle, by height and tag.
	late []slot
	// opaque lists the damaged packed bundles, whose messages' IDs are unknown until they are mended.
	opaque []uint16
	// hinted holds the damaged records that log posts. Until they are mended, only their heads tell of those.
	hinted map[int]postHints
	posts  postSet
	// evicted is the first record that may still have its bundle.
	evicted int
	cached  int // the cost of those bundles
}

type record struct {
	contents *wire.Contents
	skips    *skips
	bundle   *wire.Bundle // while it is recent
	chain    uint64
	arrived  int64
	body     extent
	entries  uint32 // in the segment, up to and including this record
}

const (
	// cacheBudget is how many bytes of recent, parsed bundles a store keeps: about three seconds of the
	// busiest channel, which covers nearly all repairs and reads.
	cacheBudget = 384 << 10
	// messageCost is what a parsed message takes beyond its raw bytes.
	messageCost = 256
	// maxSpread is how far below its bundle a message is found by probing the bundles above it: about a
	// second of a stream. Members that are catching up write messages far lower than that.
	maxSpread = 48
)

func cost(b *wire.Bundle) int { return len(b.Raw) + messageCost*(1+len(b.Messages)) }

// searchBack is sort.Search for answers that are likely near n: its cost follows their distance from it.
func searchBack(n int, atOrAbove func(int) bool) int {
	low, high := 0, n
	for step := 1; low < high; step *= 2 {
		probe := max(high-step, (low+high)/2)
		if atOrAbove(probe) {
			high = probe
		} else {
			low = probe + 1
		}
	}
	return low
}

// slot is a record's place in the order of IDs. It holds enough of the ID that a search seldom leaves
// the slots, which lie side by side in memory.
type slot struct {
	height uint64
	tag    uint32 // the first bytes of the hash
	record uint16
}

// span is the range of heights of a packed bundle and those of its messages that are not late.
type span struct {
	height uint64
	depth  uint32
	record uint16
}

func tagOf(id *wire.ID) uint32 { return binary.BigEndian.Uint32(id.Hash[:]) }

func (t *table) at(rank int) *wire.Contents { return t.records[t.sorted[rank].record].contents }

// firstSlot returns the place of the first slot that is not below id, as far as slots can tell.
func firstSlot(slots []slot, id *wire.ID) int {
	height, tag := id.Height, tagOf(id)
	return searchBack(len(slots), func(i int) bool {
		s := &slots[i]
		return s.height > height || s.height == height && s.tag >= tag
	})
}

// rank returns how many bundles have an ID below id.
func (t *table) rank(id *wire.ID) int {
	rank := firstSlot(t.sorted, id)
	for tied(t.sorted, rank, id) && below(&t.at(rank).ID, id) {
		rank++
	}
	return rank
}

// tied reports whether there is a slot of that rank, and it cannot tell its own ID from id.
func tied(slots []slot, rank int, id *wire.ID) bool {
	return rank < len(slots) && slots[rank].tag == tagOf(id) && slots[rank].height == id.Height
}

func (t *table) add(r record) {
	id := &r.contents.ID
	t.sorted = slices.Insert(t.sorted, t.rank(id), slot{id.Height, tagOf(id), uint16(len(t.records))})
	t.records = append(t.records, r)
	t.addSpan(len(t.records) - 1)
	if r.bundle != nil {
		t.cached += cost(r.bundle)
		t.evict(cacheBudget)
	}
}

// above returns the place in packed of the first bundle that is higher than height.
func (t *table) above(height uint64) int {
	return searchBack(len(t.packed), func(i int) bool { return t.packed[i].height > height })
}

func (t *table) addSpan(n int) {
	r := &t.records[n]
	height, depth := r.contents.ID.Height, uint64(0)
	for i := range r.contents.Messages {
		switch id := &r.contents.Messages[i]; {
		case r.skips.has(i):
		case height-id.Height > maxSpread:
			t.late = slices.Insert(t.late, firstSlot(t.late, id), slot{id.Height, tagOf(id), uint16(n)})
		default:
			depth = max(depth, height-id.Height)
		}
	}
	if depth > 0 {
		t.packed = slices.Insert(t.packed, t.above(height), span{height, uint32(depth), uint16(n)})
		t.spread = max(t.spread, depth)
	}
}

func (t *table) evict(budget int) {
	for ; t.cached > budget; t.evicted++ {
		if r := &t.records[t.evicted]; r.bundle != nil {
			t.cached -= cost(r.bundle)
			r.bundle = nil
		}
	}
}

// cut keeps the first count records.
func (t *table) cut(count int) {
	t.evict(0)
	clear(t.records[count:])
	t.records, t.evicted = t.records[:count], min(t.evicted, count)
	gone := func(s slot) bool { return int(s.record) >= count }
	t.sorted, t.late = slices.DeleteFunc(t.sorted, gone), slices.DeleteFunc(t.late, gone)
	t.packed = slices.DeleteFunc(t.packed, func(s span) bool { return int(s.record) >= count })
	t.opaque = slices.DeleteFunc(t.opaque, func(n uint16) bool { return int(n) >= count })
	maps.DeleteFunc(t.hinted, func(n int, _ postHints) bool { return n >= count })
	t.posts = postSet{}
}

// lacks reports whether damage keeps the IDs or the posts of a record out of the table.
func (t *table) lacks(n int) bool {
	return slices.Contains(t.opaque, uint16(n)) || t.hinted[n].count > 0
}

// fill gives such a record its contents.
func (t *table) fill(n int, contents *wire.Contents) {
	t.records[n].contents, t.posts = contents, postSet{}
	t.opaque = slices.DeleteFunc(t.opaque, func(other uint16) bool { return int(other) == n })
	delete(t.hinted, n)
	t.addSpan(n)
}

// find returns the number of the record that is, or that logged, k.
func (t *table) find(k *wire.ID) (int, bool) {
	rank := t.rank(k)
	if tied(t.sorted, rank, k) && t.at(rank).ID == *k {
		return int(t.sorted[rank].record), true
	}
	// A packed bundle is higher than its messages, by at most spread.
	for _, s := range t.packed[t.above(k.Height):] {
		distance := s.height - k.Height
		if distance > t.spread {
			break
		}
		if r := &t.records[s.record]; distance <= uint64(s.depth) && r.contents.MayHold(*k) && r.logged(k) {
			return int(s.record), true
		}
	}
	for i := firstSlot(t.late, k); tied(t.late, i, k); i++ {
		if n := int(t.late[i].record); t.records[n].logged(k) {
			return n, true
		}
	}
	return 0, false
}

func (r *record) logged(k *wire.ID) bool {
	for i := range r.contents.Messages {
		if r.contents.Messages[i] == *k {
			return !r.skips.has(i)
		}
	}
	return false
}

// appendIDs appends the ID of each bundle, and of each message that one logged.
func (t *table) appendIDs(ids []trimmedID) []trimmedID {
	for n := range t.records {
		r := &t.records[n]
		entry := func(i int, id wire.ID) trimmedID {
			if i >= len(r.contents.Posts) || r.skips.has(i) {
				return trimmedID{id: id}
			}
			return trimmedID{id, r.contents.Posts[i]}
		}
		for i, id := range r.contents.Messages {
			if !r.skips.has(i) {
				ids = append(ids, entry(i, id))
			}
		}
		if solo := len(r.contents.Messages) == 0; solo {
			ids = append(ids, entry(0, r.contents.ID))
		} else {
			ids = append(ids, trimmedID{id: r.contents.ID})
		}
	}
	return ids
}

// hides reports whether an opaque record could hold a message of that height.
func (t *table) hides(height uint64) bool {
	return slices.ContainsFunc(t.opaque, func(n uint16) bool { return t.records[n].contents.ID.Height > height })
}

// place describes a record, given the index of the last entry before the segment.
func (t *table) place(n int, base uint64) place {
	r := &t.records[n]
	p := place{r.contents.ID, r.body, r.chain, base, base + uint64(r.entries)}
	if n > 0 {
		p.after += uint64(t.records[n-1].entries)
	}
	return p
}
