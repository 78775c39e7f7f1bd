package memdisk

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync"
)

const (
	// gramBytes is the length of the runs by which a match is found, and so the least length of a match.
	gramBytes = 16
	// gramStride is the distance between the runs that a library indexes. It finds any match of 23 bytes or more.
	gramStride = 8
	// mostReplaced is the most bytes after a match that are taken to replace as many in the text, without a search.
	mostReplaced = 32
	// mostSearched is how far a search goes. Each byte costs a cache miss, and what begins with so many new ones seldom matches later.
	mostSearched = 128
	// leastJoined is the size from which a head is joined to its body. Those of a log's records are, and those of small files are not.
	leastJoined = 48
	// leastEqual is the least length of a match between two heads.
	leastEqual = 4
)

// Library lets disks store nearly equal bytes once. The members of a channel write logs and indexes of the same
// bundles, with other record numbers and checksums between them, and each disk keeps only those differences.
// It changes nothing that a disk returns, never shrinks, and is safe for concurrent use.
type Library struct {
	seed   maphash.Seed
	mu     sync.RWMutex
	text   []byte            // only grows
	grams  map[uint32]uint32 // from the hash of a run to its place in text
	joints sync.Map          // from the first byte of a shared body to its *joint
}

// joint is a shared body, after the first head that a disk has put before it.
type joint struct {
	bytes []byte
	head  int
	at    int // in the text
}

// NewLibrary returns an empty library.
func NewLibrary() *Library { return &Library{seed: maphash.MakeSeed(), grams: map[uint32]uint32{}} }

// join returns the joint of a body, or nil if it is to have none. It may be called on nil, as may split.
func (l *Library) join(head, body []byte) *joint {
	if l == nil || len(head) < leastJoined || len(body) == 0 {
		return nil
	}
	if _, found := l.joints.Load(&body[0]); !found {
		joined := slices.Concat(head, body)
		if at, fits := l.add(joined, false); fits {
			l.joints.LoadOrStore(&body[0], &joint{joined, len(head), at})
		}
	}
	return l.jointOf(body)
}

func (l *Library) jointOf(body []byte) *joint {
	found, _ := l.joints.Load(&body[0])
	if j, _ := found.(*joint); j != nil && len(j.bytes)-j.head == len(body) {
		return j
	}
	return nil
}

// encode appends the delta of another head and the joint's body. The two heads are lined up at their ends.
func (j *joint) encode(delta, head []byte) []byte {
	w, shift := stepper{}, j.head-len(head)
	from, equal := 0, 0 // where the literal bytes begin, and where the equal ones after them
	for i, b := range head {
		if i+shift >= 0 && b == j.bytes[i+shift] {
			continue
		}
		if i-equal >= leastEqual {
			delta = w.append(delta, head[from:equal], j.at+equal+shift, i-equal)
			from = i
		}
		equal = i + 1
	}
	delta = w.append(delta, head[from:equal], j.at+equal+shift, len(j.bytes)-equal-shift)
	return delta
}

// split returns the bytes of head and body, with as many as it can in the shared part.
func (l *Library) split(head, body []byte) (own, shared []byte) {
	if l == nil || len(head) < leastJoined || len(body) == 0 {
		return head, body
	}
	j := l.jointOf(body)
	if j == nil {
		return head, body
	}
	at := j.head
	for at > 0 && len(head) > 0 && head[len(head)-1] == j.bytes[at-1] {
		head, at = head[:len(head)-1], at-1
	}
	return head, j.bytes[at:]
}

// encode appends the delta of data. Data that is mostly new becomes part of the text.
func (l *Library) encode(delta, data []byte) []byte {
	start := len(delta)
	delta = l.compare(delta, data)
	if 3*(len(delta)-start) <= 2*len(data) {
		return delta
	}
	at, fits := l.add(data, true)
	if !fits {
		return delta
	}
	return new(stepper).append(delta[:start], nil, at, len(data))
}

// add puts data at the end of the text. Compare finds it there if it is indexed.
func (l *Library) add(data []byte, indexed bool) (at int, fits bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at = len(l.text); at > math.MaxInt32-len(data) {
		return 0, false
	}
	l.text = append(l.text, data...)
	for i := 0; indexed && i+gramBytes <= len(data); i += gramStride {
		l.grams[l.hash(data[i:])] = uint32(at + i)
	}
	return at, true
}

func (l *Library) hash(data []byte) uint32 { return uint32(maphash.Bytes(l.seed, data[:gramBytes])) }

// compare appends the delta of data against the text as it is.
func (l *Library) compare(delta, data []byte) []byte {
	l.mu.RLock()
	defer l.mu.RUnlock()
	var w stepper
	for len(data) > 0 {
		literal, at := l.nextMatch(data, w.end)
		match := l.matching(at, data[literal:])
		delta = w.append(delta, data[:literal], at, match)
		data = data[literal+match:]
	}
	return delta
}

// nextMatch returns where a match begins in data and in the text, or the end of data if there is none.
func (l *Library) nextMatch(data []byte, textEnd int) (start, at int) {
	for start = range min(mostReplaced, len(data)) {
		if l.matching(textEnd+start, data[start:]) >= gramBytes {
			return start, textEnd + start
		}
	}
	for start = 0; start+gramBytes <= min(len(data), mostSearched); start++ {
		place, found := l.grams[l.hash(data[start:])]
		if at = int(place); found && l.matching(at, data[start:]) >= gramBytes {
			for start > 0 && at > 0 && data[start-1] == l.text[at-1] {
				start, at = start-1, at-1
			}
			return start, at
		}
	}
	return len(data), 0
}

// matching returns how many bytes at the front of data equal the text from at on.
func (l *Library) matching(at int, data []byte) (n int) {
	text := l.text[min(at, len(l.text)):]
	most := min(len(data), len(text))
	for ; n+8 <= most; n += 8 {
		if differ := binary.LittleEndian.Uint64(data[n:]) ^ binary.LittleEndian.Uint64(text[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && data[n] == text[n] {
		n++
	}
	return n
}

// decode copies what a delta stands for, but for its first skip bytes, and returns how many bytes it copied.
func (l *Library) decode(into, delta []byte, skip int) int {
	l.mu.RLock()
	text := l.text
	l.mu.RUnlock()
	return decode(into, delta, text, skip)
}
