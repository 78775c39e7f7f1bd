package logfile

import (
	"encoding/binary"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
)

// Table describes a segment's records in memory, until the segment has an index. It keeps nothing for
// each message but what the bundles share.
type Table struct {
	Records []Record
	sorted  []slot
	// packed lists the packed bundles that hold messages, by height.
	packed []span
	// Spread is the greatest distance in height between a bundle and one of its messages that is not late.
	Spread uint64
	// Late lists the messages that lie over MaxSpread below their bundle, by height and tag.
	Late []slot
	// Opaque lists the damaged packed bundles, whose messages' IDs are unknown until they are mended.
	Opaque []uint16
	// Hinted holds the damaged records that log posts. Until they are mended, only their heads tell of those.
	Hinted map[int]PostHints
	posts  postSet
	// evicted is the first record that may still have its bundle.
	evicted int
	cached  int // the cost of those bundles
}

type Record struct {
	Contents *wire.Contents
	Skips    *Skips
	Bundle   *wire.Bundle // while it is recent
	Chain    uint64
	Arrived  int64
	Body     framed.Extent
	Entries  uint32 // in the segment, up to and including this record
}

const (
	// cacheBudget is how many bytes of recent, parsed bundles a store keeps: about three seconds of the
	// busiest channel, which covers nearly all repairs and reads.
	cacheBudget = 384 << 10
	// messageCost is what a parsed message takes beyond its raw bytes.
	messageCost = 256
	// MaxSpread is how far below its bundle a message is found by probing the bundles above it: about a
	// second of a stream. Members that are catching up write messages far lower than that.
	MaxSpread = 48
)

func cost(b *wire.Bundle) int { return len(b.Raw) + messageCost*(1+len(b.Messages)) }

// SearchBack is sort.Search for answers that are likely near n: its cost follows their distance from it.
func SearchBack(n int, atOrAbove func(int) bool) int {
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

func (t *Table) At(rank int) *wire.Contents { return t.Records[t.sorted[rank].record].Contents }

// firstSlot returns the place of the first slot that is not below id, as far as slots can tell.
func firstSlot(slots []slot, id *wire.ID) int {
	height, tag := id.Height, tagOf(id)
	return SearchBack(len(slots), func(i int) bool {
		s := &slots[i]
		return s.height > height || s.height == height && s.tag >= tag
	})
}

// Rank returns how many bundles have an ID below id.
func (t *Table) Rank(id *wire.ID) int {
	rank := firstSlot(t.sorted, id)
	for tied(t.sorted, rank, id) && Below(&t.At(rank).ID, id) {
		rank++
	}
	return rank
}

// tied reports whether there is a slot of that rank, and it cannot tell its own ID from id.
func tied(slots []slot, rank int, id *wire.ID) bool {
	return rank < len(slots) && slots[rank].tag == tagOf(id) && slots[rank].height == id.Height
}

func (t *Table) Add(r Record) {
	id := &r.Contents.ID
	t.sorted = slices.Insert(t.sorted, t.Rank(id), slot{id.Height, tagOf(id), uint16(len(t.Records))})
	t.Records = append(t.Records, r)
	t.addSpan(len(t.Records) - 1)
	if r.Bundle != nil {
		t.cached += cost(r.Bundle)
		t.Evict(cacheBudget)
	}
}

// above returns the place in packed of the first bundle that is higher than height.
func (t *Table) above(height uint64) int {
	return SearchBack(len(t.packed), func(i int) bool { return t.packed[i].height > height })
}

func (t *Table) addSpan(n int) {
	r := &t.Records[n]
	height, depth := r.Contents.ID.Height, uint64(0)
	for i := range r.Contents.Messages {
		switch id := &r.Contents.Messages[i]; {
		case r.Skips.Has(i):
		case height-id.Height > MaxSpread:
			t.Late = slices.Insert(t.Late, firstSlot(t.Late, id), slot{id.Height, tagOf(id), uint16(n)})
		default:
			depth = max(depth, height-id.Height)
		}
	}
	if depth > 0 {
		t.packed = slices.Insert(t.packed, t.above(height), span{height, uint32(depth), uint16(n)})
		t.Spread = max(t.Spread, depth)
	}
}

func (t *Table) Evict(budget int) {
	for ; t.cached > budget; t.evicted++ {
		if r := &t.Records[t.evicted]; r.Bundle != nil {
			t.cached -= cost(r.Bundle)
			r.Bundle = nil
		}
	}
}

// Cut keeps the first count records.
func (t *Table) Cut(count int) {
	t.Evict(0)
	clear(t.Records[count:])
	t.Records, t.evicted = t.Records[:count], min(t.evicted, count)
	gone := func(s slot) bool { return int(s.record) >= count }
	t.sorted, t.Late = slices.DeleteFunc(t.sorted, gone), slices.DeleteFunc(t.Late, gone)
	t.packed = slices.DeleteFunc(t.packed, func(s span) bool { return int(s.record) >= count })
	t.Opaque = slices.DeleteFunc(t.Opaque, func(n uint16) bool { return int(n) >= count })
	maps.DeleteFunc(t.Hinted, func(n int, _ PostHints) bool { return n >= count })
	t.posts = postSet{}
}

// Lacks reports whether damage keeps the IDs or the posts of a record out of the table.
func (t *Table) Lacks(n int) bool {
	return slices.Contains(t.Opaque, uint16(n)) || t.Hinted[n].Count > 0
}

// Fill gives such a record its contents.
func (t *Table) Fill(n int, contents *wire.Contents) {
	t.Records[n].Contents, t.posts = contents, postSet{}
	t.Opaque = slices.DeleteFunc(t.Opaque, func(other uint16) bool { return int(other) == n })
	delete(t.Hinted, n)
	t.addSpan(n)
}

// Find returns the number of the record that is, or that logged, k.
func (t *Table) Find(k *wire.ID) (int, bool) {
	rank := t.Rank(k)
	if tied(t.sorted, rank, k) && t.At(rank).ID == *k {
		return int(t.sorted[rank].record), true
	}
	// A packed bundle is higher than its messages, by at most spread.
	for _, s := range t.packed[t.above(k.Height):] {
		distance := s.height - k.Height
		if distance > t.Spread {
			break
		}
		if r := &t.Records[s.record]; distance <= uint64(s.depth) && r.Contents.MayHold(*k) && r.logged(k) {
			return int(s.record), true
		}
	}
	for i := firstSlot(t.Late, k); tied(t.Late, i, k); i++ {
		if n := int(t.Late[i].record); t.Records[n].logged(k) {
			return n, true
		}
	}
	return 0, false
}

func (r *Record) logged(k *wire.ID) bool {
	for i := range r.Contents.Messages {
		if r.Contents.Messages[i] == *k {
			return !r.Skips.Has(i)
		}
	}
	return false
}

// AppendIDs appends the ID of each bundle, and of each message that one logged.
func (t *Table) AppendIDs(ids []Listed) []Listed {
	for n := range t.Records {
		r := &t.Records[n]
		entry := func(i int, id wire.ID) Listed {
			if i >= len(r.Contents.Posts) || r.Skips.Has(i) {
				return Listed{ID: id}
			}
			return Listed{id, r.Contents.Posts[i]}
		}
		for i, id := range r.Contents.Messages {
			if !r.Skips.Has(i) {
				ids = append(ids, entry(i, id))
			}
		}
		if solo := len(r.Contents.Messages) == 0; solo {
			ids = append(ids, entry(0, r.Contents.ID))
		} else {
			ids = append(ids, Listed{ID: r.Contents.ID})
		}
	}
	return ids
}

// Hides reports whether an opaque record could hold a message of that height.
func (t *Table) Hides(height uint64) bool {
	return slices.ContainsFunc(t.Opaque, func(n uint16) bool { return t.Records[n].Contents.ID.Height > height })
}

// Place describes a record, given the index of the last entry before the segment.
func (t *Table) Place(n int, base uint64) Place {
	r := &t.Records[n]
	p := Place{r.Contents.ID, r.Body, r.Chain, base, base + uint64(r.Entries)}
	if n > 0 {
		p.After += uint64(t.Records[n-1].Entries)
	}
	return p
}

// Listed is what a ledger keeps of a bundle or a message. Only an entry with a tag has a post.
type Listed struct {
	ID   wire.ID
	Post wire.PostID
}

// Below is a.Compare(b) < 0, but seldom looks past the first bytes of the hashes.
func Below(a, b *wire.ID) bool {
	if a.Height != b.Height {
		return a.Height < b.Height
	}
	if tagOf(a) != tagOf(b) {
		return tagOf(a) < tagOf(b)
	}
	return *a != *b && a.Compare(*b) < 0
}
