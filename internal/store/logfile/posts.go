package logfile

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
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
func (t *Table) loggedPosts(first int) iter.Seq2[int, *wire.PostID] {
	return func(yield func(int, *wire.PostID) bool) {
		for n := first; n < len(t.Records); n++ {
			r := &t.Records[n]
			for i := range r.Contents.Posts {
				if post := &r.Contents.Posts[i]; IsPost(post) && !r.Skips.Has(i) && !yield(n, post) {
					return
				}
			}
		}
	}
}

// IsPost is false for what Contents.Posts has in the place of a message with no tag.
func IsPost(post *wire.PostID) bool { return *post != wire.PostID{} }

// FirstWithPost returns the first record that logs post, among those that are not damaged.
func (t *Table) FirstWithPost(post *wire.PostID) (int, bool) {
	if t.posts.records < len(t.Records) {
		t.takeInPosts()
	}
	slot := t.slotOf(post)
	return int(slot.next) - 1, slot.next > 0
}

// takeInPosts adds the new records to the set. It starts a larger one if that would leave it over two thirds full.
func (t *Table) takeInPosts() {
	set := &t.posts
	count := set.used
	for _, r := range t.Records[set.records:] {
		count += len(r.Contents.Posts)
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
	set.records = len(t.Records)
}

func checkOf(post *wire.PostID) uint16 { return binary.BigEndian.Uint16(post[wire.HashSize-2:]) }

// slotOf returns the slot that holds post, or else the one that would.
func (t *Table) slotOf(post *wire.PostID) *postSlot {
	// The first chain is salted, so no author can aim many posts at one slot.
	for at := framed.Mix(t.Records[0].Chain, binary.BigEndian.Uint64(post[:])); ; at++ {
		slot := &t.posts.slots[at&uint64(len(t.posts.slots)-1)]
		if slot.next == 0 {
			return slot
		}
		if r := &t.Records[slot.next-1]; slot.check == checkOf(post) && LogsPost(r.Contents.Posts, r.Skips, post) {
			return slot
		}
	}
}

const (
	hintSize = 4
	// MaxHints is what fits a record's head.
	MaxHints = 32
)

// PostHints is what a record's head says of the posts that it logs. While its bundle is damaged, a reader has to wait
// only at an entry that may repeat one of them.
type PostHints struct {
	Count int
	// prefixes holds the first bytes of each post, or nothing if there are over MaxHints.
	prefixes []byte
}

func HintsOf(b *wire.Bundle, skipped *Skips) (h PostHints) {
	for i := range b.Contents.Posts {
		if post := &b.Contents.Posts[i]; IsPost(post) && !skipped.Has(i) {
			h.Count, h.prefixes = h.Count+1, append(h.prefixes, post[:hintSize]...)
		}
	}
	if h.Count > MaxHints {
		h.prefixes = nil
	}
	return h
}

func (h PostHints) append(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(h.Count)), h.prefixes...)
}

func readHints(r *wire.Reader) PostHints {
	h := PostHints{Count: r.Count(wire.MaxMessages)}
	if h.Count <= MaxHints {
		h.prefixes = bytes.Clone(r.Bytes(h.Count * hintSize))
	}
	return h
}

func (h PostHints) mayHold(post *wire.PostID) bool {
	for prefix := range slices.Chunk(h.prefixes, hintSize) {
		if bytes.HasPrefix(post[:], prefix) {
			return true
		}
	}
	return h.Count > MaxHints
}

// HidesPost reports whether a damaged one of the first records may have logged post.
func (t *Table) HidesPost(records int, post *wire.PostID) bool {
	for n, hints := range t.Hinted {
		if n < records && hints.mayHold(post) {
			return true
		}
	}
	return false
}

// LogsPost reports whether a record with these posts logs a message of that one.
func LogsPost(posts []wire.PostID, skipped *Skips, post *wire.PostID) bool {
	for i := range posts {
		if posts[i] == *post && !skipped.Has(i) {
			return true
		}
	}
	return false
}
