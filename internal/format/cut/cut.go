// Package cut sums up a stretch of history by the greatest height and the latest date that each chain reached in it.
//
// Whatever a cut does not cover is certainly no part of that history. The reverse holds as long as a chain's heights
// only rise. A folder that was copied back repeats its heights, and then only its dates show that a message is new.
//
//	cut    blind | blind for format 1 | blind for bundles | count, rows | count, bursts
//	row    chain[16] | height | date, if the top bit of the chain's last byte is set
//	burst  chain[16] | height | first date | last date - first date
//
// The count of rows has withBursts added if bursts follow.
// Numbers are varints. Rows ascend by chain, and none is under the blind height.
package cut

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxChains bounds a cut at about 7 MB when encoded. Past it the lowest chains give way to a blind height.
	MaxChains = 1 << 18
	// MaxBytes is the longest encoding.
	MaxBytes = (5+2*MaxChains+3*MaxBursts)*binary.MaxVarintLen64 + (MaxChains+MaxBursts)*len(wire.Chain{})
	// keptChains is how many chains an overflow leaves, so that the next one is far off.
	keptChains = MaxChains - MaxChains/8
	// maxSeries is about how many series of bundles are kept. They are made without end, and must not push out
	// the authors. Past it the lower half give way to a blind height of their own, which hides no message.
	maxSeries = 1 << 12
	// datedRow is set in the last byte of an encoded chain if a date follows its height.
	datedRow   = 0x80
	withBursts = 2 * MaxChains
)

// reach is the greatest height and the latest date in a chain. They need not be those of one message.
type reach struct{ height, date uint64 }

func (r reach) covers(other reach) bool { return other.height <= r.height && other.date <= r.date }

// Cut holds the reach of each chain. The zero value is empty. Copies share their table, as
// copies of a map do: change only a Clone.
type Cut struct {
	chains map[wire.Chain]reach
	// bursts holds what the rows leave out, by ascending first date.
	bursts []burst
	// Every chain counts as covered under blind, and all that was signed in format 1 under blindFormat1.
	blind, blindFormat1 uint64
	// Every series counts as covered under blindBundles.
	blindBundles uint64
}

// Add raises a chain's height.
func (c *Cut) Add(chain wire.Chain, height uint64) { c.raise(chain, reach{height: height}) }

func (c *Cut) raise(chain wire.Chain, to reach) {
	known := c.chains[chain]
	if to.height == 0 || c.blindTo(chain, to.height) || known.covers(to) {
		return
	}
	before := len(c.chains)
	c.set(chain, reach{max(known.height, to.height), max(known.date, to.date)})
	switch {
	case len(c.chains) > MaxChains:
		heights := c.heights(func(wire.Chain) bool { return true })
		c.Blind(heights[len(heights)-keptChains-1] + 1)
	case len(c.chains) > before && len(c.chains)%maxSeries == 0:
		if heights := c.heights(wire.Chain.OfBundles); len(heights) >= maxSeries {
			c.blindSeries(heights[len(heights)-maxSeries/2])
		}
	}
}

// Heights returns those at which its rows and bursts end, in ascending order.
func (c Cut) Heights() []uint64 {
	heights := c.heights(func(wire.Chain) bool { return true })
	for _, b := range c.bursts {
		heights = append(heights, b.height)
	}
	slices.Sort(heights)
	return heights
}

// heights returns those of the wanted chains, in ascending order.
func (c *Cut) heights(wanted func(wire.Chain) bool) (heights []uint64) {
	for chain, r := range c.chains {
		if wanted(chain) {
			heights = append(heights, r.height)
		}
	}
	slices.Sort(heights)
	return heights
}

func (c *Cut) set(chain wire.Chain, r reach) {
	if c.chains == nil {
		c.chains = make(map[wire.Chain]reach)
	}
	c.chains[chain] = r
}

func (c *Cut) blindSeries(under uint64) {
	if under > c.blindBundles {
		c.blindBundles = under
		maps.DeleteFunc(c.chains, func(chain wire.Chain, r reach) bool { return chain.OfBundles() && r.height < under })
	}
}

// Lower takes a chain back to at most height, as far as the blind height allows.
func (c *Cut) Lower(chain wire.Chain, height uint64) {
	if known := c.chains[chain]; known.height > height {
		delete(c.chains, chain)
		c.raise(chain, reach{height, known.date})
	}
	for i := range c.bursts {
		if b := &c.bursts[i]; b.chain == chain {
			b.height = min(b.height, height)
		}
	}
	c.bursts = slices.DeleteFunc(c.bursts, func(b burst) bool { return b.height == 0 })
}

// AddBundle adds b and each of its messages. A bundle with no messages is part of no chain.
func (c *Cut) AddBundle(b *wire.Bundle) {
	for i := range b.Messages {
		if m := &b.Messages[i]; m.Date > 0 {
			c.addBurst(burst{m.Chain(), m.Date, reachOf(m)})
		} else {
			c.raise(m.Chain(), reachOf(m))
		}
	}
	if len(b.Messages) > 0 && !b.Solo() {
		c.Add(b.Chain(), b.ID.Height)
	}
}

func reachOf(m *wire.Message) reach { return reach{m.ID.Height, m.Date} }

// Blind covers every chain under a height. It stands in for history whose chains are not known.
func (c *Cut) Blind(under uint64) {
	if under > c.blind {
		c.blind = under
		maps.DeleteFunc(c.chains, func(_ wire.Chain, r reach) bool { return r.height < under })
	}
}

// BlindFormat1 is Blind for history that holds nothing newer than format 1.
func (c *Cut) BlindFormat1(under uint64) { c.blindFormat1 = max(c.blindFormat1, under) }

// blindTo reports whether a blind height covers that place in a chain. It leaves out BlindFormat1, which a
// chain alone cannot decide.
func (c Cut) blindTo(chain wire.Chain, height uint64) bool {
	return height < c.blind || chain.OfBundles() && height < c.blindBundles
}

// Covers reports whether the chain may have reached that height.
func (c Cut) Covers(chain wire.Chain, height uint64) bool {
	return c.blindTo(chain, height) || height <= c.reachOfChain(chain).height
}

// Reached reports whether m's chain is known to have got as far as m. A blind height does not count.
func (c Cut) Reached(m *wire.Message) bool {
	return c.chains[m.Chain()].covers(reachOf(m)) || c.InBurst(m)
}

// Names reports whether m's date shows it to be part of the history. A folder never repeats a date, even if it is copied back.
func (c Cut) Names(m *wire.Message) bool {
	return c.InBurst(m) || m.Date > 0 && c.Reached(m) && m.Date == c.Latest(m.Chain())
}

// Latest returns the latest date in a chain, or 0.
func (c Cut) Latest(chain wire.Chain) uint64 { return c.reachOfChain(chain).date }

// CoversMessage reports whether m may be part of the history.
func (c Cut) CoversMessage(m *wire.Message) bool {
	return m.Format1 && m.ID.Height < c.blindFormat1 || m.ID.Height < c.blind || c.Reached(m)
}

// CoversBundle reports whether b itself may be part of the history, whatever its messages are.
func (c Cut) CoversBundle(b *wire.Bundle) bool {
	return b.Format1() && b.ID.Height < c.blindFormat1 || c.Covers(b.Chain(), b.ID.Height)
}

// Merge adds all that other covers.
func (c *Cut) Merge(other Cut) {
	c.Blind(other.blind)
	c.BlindFormat1(other.blindFormat1)
	c.blindSeries(other.blindBundles)
	for _, b := range other.bursts {
		c.addBurst(b)
	}
	if len(c.chains)+len(other.chains) < maxSeries {
		for chain, r := range other.chains {
			c.raise(chain, r)
		}
		return
	}
	// What an overflow keeps must not depend on the order of a map.
	var added Cut
	for chain, r := range other.chains {
		if _, known := c.chains[chain]; known {
			c.raise(chain, r)
		} else if !c.blindTo(chain, r.height) {
			added.set(chain, r)
		}
	}
	for _, r := range added.rows() {
		c.raise(r.chain, r.reach)
	}
}

// Clone returns a copy that shares nothing.
func (c Cut) Clone() Cut {
	c.chains, c.bursts = maps.Clone(c.chains), slices.Clone(c.bursts)
	return c
}

// Capped returns a copy that covers nothing above height.
func (c Cut) Capped(height uint64) Cut {
	capped := Cut{blind: min(c.blind, height+1), blindFormat1: min(c.blindFormat1, height+1), blindBundles: min(c.blindBundles, height+1)}
	for _, r := range c.rows() {
		capped.raise(r.chain, reach{min(r.height, height), r.date})
	}
	for _, b := range c.bursts {
		b.height = min(b.height, height)
		capped.addBurst(b)
	}
	return capped
}

// Top returns the greatest height that is covered, or 0.
func (c Cut) Top() uint64 {
	top := max(c.blind, c.blindFormat1, c.blindBundles, 1) - 1
	for _, r := range c.chains {
		top = max(top, r.height)
	}
	for _, b := range c.bursts {
		top = max(top, b.height)
	}
	return top
}

// Len returns the number of rows and bursts.
func (c Cut) Len() int { return len(c.chains) + len(c.bursts) }

type row struct {
	chain wire.Chain
	reach
}

// rows returns the chains in ascending order.
func (c Cut) rows() []row {
	rows := make([]row, 0, len(c.chains))
	for chain, r := range c.chains {
		rows = append(rows, row{chain, r})
	}
	slices.SortFunc(rows, func(a, b row) int { return compare(&a.chain, &b.chain) })
	return rows
}

// compare orders chains by their bytes, eight at a time.
func compare(a, b *wire.Chain) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return cmp.Compare(binary.BigEndian.Uint64(a[8:]), binary.BigEndian.Uint64(b[8:]))
}

// Append appends the encoding. Equal cuts have equal encodings.
func (c Cut) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.blind), c.blindFormat1)
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.blindBundles), uint64(len(c.chains)+withBursts*min(len(c.bursts), 1)))
	b = slices.Grow(b, len(c.chains)*(len(wire.Chain{})+binary.MaxVarintLen32))
	for _, r := range c.rows() {
		if r.date > 0 {
			r.chain[len(r.chain)-1] |= datedRow
		}
		b = binary.AppendUvarint(append(b, r.chain[:]...), r.height)
		if r.date > 0 {
			b = binary.AppendUvarint(b, r.date)
		}
	}
	if len(c.bursts) > 0 {
		b = c.appendBursts(b)
	}
	return b
}

// Read reads what Append wrote.
func Read(r *wire.Reader) Cut {
	c := Cut{blind: r.Height(), blindFormat1: r.Height(), blindBundles: r.Height()}
	flagged := r.Count(withBursts + MaxChains)
	count := flagged % withBursts
	if count > min(MaxChains, r.Len()/len(wire.Chain{})) {
		r.Fail()
		return c
	}
	if count > 0 {
		c.chains = make(map[wire.Chain]reach, count)
	}
	var chain, last wire.Chain
	for i := range count {
		r.Fill(chain[:])
		got, dated := reach{height: r.Height()}, chain[len(chain)-1]&datedRow != 0
		if dated {
			chain[len(chain)-1] &^= datedRow
			got.date = r.Uvarint()
		}
		if got.height < max(c.blind, 1) || dated && got.date == 0 || i > 0 && compare(&chain, &last) <= 0 {
			r.Fail()
		}
		c.chains[chain], last = got, chain
	}
	if flagged >= withBursts {
		c.readBursts(r)
	}
	return c
}

// Parse decodes data, which must be one cut and nothing else.
func Parse(data []byte) (Cut, error) {
	r := wire.NewReader(data)
	c := Read(&r)
	if r.Err() != nil || r.Len() > 0 {
		return Cut{}, wire.ErrMalformed
	}
	return c, nil
}
