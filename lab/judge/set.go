package judge

import (
	"iter"
	"math/bits"
)

// set is a set of small numbers.
type set []uint64

// empty returns an empty set with room for the numbers up to and including n. It reuses s.
func (s set) empty(n int) set { return append(s[:0], make(set, n/64+1)...) }

func (s set) has(i uint32) bool { return s[i/64]&(1<<(i%64)) != 0 }

func (s set) add(i uint32) { s[i/64] |= 1 << (i % 64) }

func (s set) addAll(other set) {
	for w, word := range other {
		s[w] |= word
	}
}

func (s set) addBelow(n int) {
	for w := range n / 64 {
		s[w] = ^uint64(0)
	}
	s[n/64] |= 1<<(n%64) - 1
}

// firstGap returns the least number that s lacks, given that it lacks none below from.
func (s set) firstGap(from uint32) uint32 {
	w := from / 64
	for s[w] == ^uint64(0) {
		w++
	}
	return w*64 + uint32(bits.TrailingZeros64(^s[w]))
}

// without yields the numbers of s that other lacks. other may be nil.
func (s set) without(other set) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for w, word := range s {
			if other != nil {
				word &^= other[w]
			}
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(w*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// growth is a set that knows which of its words are in use, so that emptying it costs only those.
type growth struct {
	set
	low, high int
}

func (g *growth) reset(n int) { g.set, g.low, g.high = g.empty(n), n/64+1, 0 }

func (g *growth) add(i uint32) {
	g.set.add(i)
	g.low, g.high = min(g.low, int(i/64)), max(g.high, int(i/64)+1)
}

func (g *growth) addBelow(n int) {
	if n > 0 {
		g.set.addBelow(n)
		g.low, g.high = 0, max(g.high, n/64+1)
	}
}

// take empties g. It returns the words that were in use, and the index of the first.
func (g *growth) take() (first int, words set) {
	first = min(g.low, g.high)
	words = append(words, g.set[first:g.high]...)
	clear(g.set[first:g.high])
	g.low, g.high = len(g.set), 0
	return first, words
}
