package judge

import (
	"cmp"
	"math/bits"
	"slices"
)

// The order check asks, for each delivery, whether all that the author knew is among what the reader
// has. Both sets are kept over ranks, which number the messages by when they first reached anyone. Then
// nearly every set is "all below some rank, and a few more", and the check takes a few word operations.

// past is what an author had sent or got before a send, as a set of ranks.
type past struct {
	// It holds all below floor, the words, and, unless previous is none, the past of that rank. Long
	// partitions make the words many, and then it is shorter to give only what is new since the last send.
	floor    uint32
	previous uint32
	words    []word
}

const none = ^uint32(0)

type word struct {
	index int
	bits  uint64
}

// rank numbers the channel's messages. The backlog keeps its own numbers.
func (c *ledger) rank() {
	c.bySeq = make([]uint32, c.messages)
	c.byRank = make([]message, c.messages)
	for seq := range c.byRank {
		c.byRank[seq] = message{seq: uint32(seq), post: uint32(seq), author: -1, past: past{floor: uint32(min(seq, c.backlog)), previous: none}}
	}
	slices.SortStableFunc(c.byRank[c.backlog:], func(a, b message) int {
		return cmp.Compare(c.Holdings[a.seq].first, c.Holdings[b.seq].first)
	})
	for rank, m := range c.byRank {
		c.bySeq[m.seq] = uint32(rank)
	}
}

// tracePasts works out the past of each message that was sent.
func (c *ledger) tracePasts() {
	var known, learnt growth
	var floor uint32
	previous := none
	learnt.reset(c.messages)
	for i := range c.Sends {
		s := &c.Sends[i]
		if s.Afresh {
			known.reset(c.messages)
			floor, previous = 0, none
		}
		c.translate(s, &learnt)
		first, news := learnt.take()
		for w, bits := range news {
			known.set[first+w] |= bits
		}
		known.high = max(known.high, first+len(news))
		floor = known.firstGap(floor)

		p := past{floor: floor, previous: none}
		const slack = 8 // words; up to here the whole set is as quick to check as a link to another
		if from := int(floor / 64); previous == none || known.high-from <= len(news)+slack {
			p.words = nonZero(from, known.set[from:max(from, known.high)])
		} else {
			p.previous, p.words = previous, nonZero(first, news)
		}
		previous = c.bySeq[s.Seq]
		c.byRank[previous].past = p
	}
}

// translate adds to ranks what the author had learnt before a send.
func (c *ledger) translate(s *send, ranks *growth) {
	same := min(max(c.backlog/64-s.LearntFrom, 0), len(s.Learnt)) // words of the backlog need no translation
	if same > 0 {
		copy(ranks.set[s.LearntFrom:], s.Learnt[:same])
		ranks.low, ranks.high = s.LearntFrom, s.LearntFrom+same
	}
	for offset := range s.Learnt[same:].without(nil) {
		ranks.add(c.bySeq[(s.LearntFrom+same)*64+int(offset)])
	}
}

func nonZero(first int, words set) []word {
	var kept []word
	for i, bits := range words {
		if bits != 0 {
			kept = append(kept, word{first + i, bits})
		}
	}
	return kept
}

// reader is what one app has got in one channel, by rank.
type reader struct {
	got set
	// passed holds got, and the messages that the app will never get and knows it.
	passed set
	floor  uint32 // the least rank that passed lacks
	// sound holds messages whose past is known to be within passed.
	sound set
}

func (r *reader) reset(messages, backlog int, skipped set) {
	r.got, r.sound, r.passed = r.got.empty(messages), r.sound.empty(messages), append(r.passed[:0], skipped...)
	r.got.addBelow(backlog)
	r.passed.addBelow(backlog)
	r.floor = r.passed.firstGap(uint32(backlog))
}

func (r *reader) add(rank uint32) {
	r.got.add(rank)
	r.pass(rank)
}

func (r *reader) pass(rank uint32) {
	r.passed.add(rank)
	if rank == r.floor {
		r.floor = r.passed.firstGap(rank)
	}
}

// lacks returns the rank of something in a message's past that the reader has not passed, or none.
func (r *reader) lacks(c *ledger, rank uint32) uint32 {
	for at := rank; at != none && !r.sound.has(at); at = c.byRank[at].previous {
		p := &c.byRank[at].past
		if p.floor > r.floor {
			return r.floor
		}
		for _, w := range p.words {
			if absent := w.bits &^ r.passed[w.index]; absent != 0 {
				return uint32(w.index*64 + bits.TrailingZeros64(absent))
			}
		}
	}
	r.sound.add(rank)
	return none
}
