package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// postSet is a hash table, with linear probing, from each post of a segment to the first record that logs it. The posts
// themselves are in the records' contents, so it takes 6 to 12 bytes for each, where a map would take over 30. The first
// search makes it, so a member whose app never reads has none.
type postSet struct {
	slots []postSlot
	// records counts those that it has taken in, and used the slots that they fill.
	records, used int
}

// postSlot is empty if next is 0. Otherwise the record before next logs a post with that check.
type postSlot struct{ next, check uint16 }

// loggedPosts yields the post of each tagged entry in the records from first on, with its record's number.
func (t *table) loggedPosts(first int) iter.Seq2[int, *wire.PostID] {
	return func(yield func(int, *wire.PostID) bool) {
		for n := first; n < len(t.records); n++ {
			r := &t.records[n]
			for i := range r.contents.Posts {
				if post := &r.contents.Posts[i]; isPost(post) && !r.skips.has(i) && !yield(n, post) {
					return
				}
			}
		}
	}
}

// isPost is false for what Contents.Posts has in the place of a message with no tag.
func isPost(post *wire.PostID) bool { return *post != wire.PostID{} }

// firstWithPost returns the first record that logs post, among those that are not damaged.
func (t *table) firstWithPost(post *wire.PostID) (int, bool) {
	if t.posts.records < len(t.records) {
		t.takeInPosts()
	}
	slot := t.slotOf(post)
	return int(slot.next) - 1, slot.next > 0
}

// takeInPosts adds the new records to the set. It starts a larger one if that would leave it over two thirds full.
func (t *table) takeInPosts() {
	set := &t.posts
	count := set.used
	for _, r := range t.records[set.records:] {
		count += len(r.contents.Posts)
	}
	if 3*count >= 2*len(set.slots) {
		*set = postSet{slots: make([]postSlot, 1<<bits.Len(uint(3*count/2+1)))}
	}
	for n, post := range t.loggedPosts(set.records) {
		if slot := t.slotOf(post); slot.next == 0 {
			*slot = postSlot{uint16(n + 1), checkOf(post)}
			set.used++
		}
	}
	set.records = len(t.records)
}

func checkOf(post *wire.PostID) uint16 { return binary.BigEndian.Uint16(post[wire.HashSize-2:]) }

// slotOf returns the slot that holds post, or else the one that would.
func (t *table) slotOf(post *wire.PostID) *postSlot {
	// The first chain is salted, so no author can aim many posts at one slot.
	for at := mix(t.records[0].chain, binary.BigEndian.Uint64(post[:])); ; at++ {
		slot := &t.posts.slots[at&uint64(len(t.posts.slots)-1)]
		if slot.next == 0 {
			return slot
		}
		if r := &t.records[slot.next-1]; slot.check == checkOf(post) && logsPost(r.contents.Posts, r.skips, post) {
			return slot
		}
	}
}

const (
	hintSize = 4
	// maxHints is what fits a record's head.
	maxHints = 32
)

// postHints is what a record's head says of the posts that it logs. While its bundle is damaged, a reader has to wait
// only at an entry that may repeat one of them.
type postHints struct {
	count int
	// prefixes holds the first bytes of each post, or nothing if there are over maxHints.
	prefixes []byte
}

func hintsOf(b *wire.Bundle, skipped *skips) (h postHints) {
	for i := range b.Contents.Posts {
		if post := &b.Contents.Posts[i]; isPost(post) && !skipped.has(i) {
			h.count, h.prefixes = h.count+1, append(h.prefixes, post[:hintSize]...)
		}
	}
	if h.count > maxHints {
		h.prefixes = nil
	}
	return h
}

func (h postHints) append(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(h.count)), h.prefixes...)
}

func readHints(r *wire.Reader) postHints {
	h := postHints{count: r.Count(wire.MaxMessages)}
	if h.count <= maxHints {
		h.prefixes = bytes.Clone(r.Bytes(h.count * hintSize))
	}
	return h
}

func (h postHints) mayHold(post *wire.PostID) bool {
	for prefix := range slices.Chunk(h.prefixes, hintSize) {
		if bytes.HasPrefix(post[:], prefix) {
			return true
		}
	}
	return h.count > maxHints
}

// hidesPost reports whether a damaged one of the first records may have logged post.
func (t *table) hidesPost(records int, post *wire.PostID) bool {
	for n, hints := range t.hinted {
		if n < records && hints.mayHold(post) {
			return true
		}
	}
	return false
}
