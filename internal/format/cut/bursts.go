package cut

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A row covers all that is lower and earlier than what it was given. If a folder is copied back, the copy's messages
// would so cover those that the copy has forgotten, at a member that gets the copy's first. So a cut keeps its latest
// dated messages out of the rows, and lists them exactly.

// MaxBursts bounds that list at about 7 KB when encoded. Past it the earliest go into the rows.
const MaxBursts = 256

// burst is a chain's messages with consecutive dates, as an author writes them without a long pause.
type burst struct {
	chain wire.Chain
	first uint64
	reach
}

func compareBursts(a, b burst) int {
	return cmp.Or(cmp.Compare(a.first, b.first), compare(&a.chain, &b.chain))
}

// InBurst reports whether m is one of the messages that are listed exactly.
func (c Cut) InBurst(m *wire.Message) bool {
	return m.Date > 0 && slices.ContainsFunc(c.bursts, func(b burst) bool {
		return b.first <= m.Date && b.covers(reachOf(m)) && b.chain == m.Chain()
	})
}

// addBurst adds b, and joins it with the bursts that it touches.
func (c *Cut) addBurst(b burst) {
	if b.height == 0 {
		return
	}
	c.bursts = slices.DeleteFunc(c.bursts, func(old burst) bool {
		touches := old.first-1 <= b.date && b.first-1 <= old.date && old.chain == b.chain
		if touches {
			b.first, b.reach = min(b.first, old.first), reach{max(b.height, old.height), max(b.date, old.date)}
		}
		return touches
	})
	at, _ := slices.BinarySearchFunc(c.bursts, b, compareBursts)
	if c.bursts = slices.Insert(c.bursts, at, b); len(c.bursts) > MaxBursts {
		c.raise(c.bursts[0].chain, c.bursts[0].reach)
		c.bursts = slices.Delete(c.bursts, 0, 1)
	}
}

// reachOfChain returns the reach of a chain's row and bursts together.
func (c Cut) reachOfChain(chain wire.Chain) reach {
	r := c.chains[chain]
	for i := range c.bursts {
		if b := &c.bursts[i]; b.chain == chain {
			r = reach{max(r.height, b.height), max(r.date, b.date)}
		}
	}
	return r
}

func (c Cut) appendBursts(data []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(c.bursts)))
	for _, b := range c.bursts {
		data = binary.AppendUvarint(append(data, b.chain[:]...), b.height)
		data = binary.AppendUvarint(binary.AppendUvarint(data, b.first), b.date-b.first)
	}
	return data
}

func (c *Cut) readBursts(r *wire.Reader) {
	for range r.Count(MaxBursts) {
		var b burst
		r.Fill(b.chain[:])
		b.height, b.first = r.Height(), r.Uvarint()
		if b.date = b.first + r.Uvarint(); b.first == 0 || b.date < b.first {
			r.Fail()
			return
		}
		c.addBurst(b)
	}
}
