// Package cut sums up a stretch of history by the greatest height that each chain reached in it.
//
// The heights of a chain only rise, so whatever a cut does not cover is certainly no part of that history.
// The reverse holds only for honest authors whose folders were never restored.
//
//	cut    blind | blind for format 1 | blind for bundles | count, rows
//	row    chain[16] | height
//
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
	// MaxChains bounds a cut at about 5 MB when encoded. Past it the lowest chains give way to a blind height.
	MaxChains = 1 << 18
	// MaxBytes is the longest encoding.
	MaxBytes = (4+MaxChains)*binary.MaxVarintLen64 + MaxChains*len(wire.Chain{})
	// keptChains is how many chains an overflow leaves, so that the next one is far off.
	keptChains = MaxChains - MaxChains/8
	// maxSeries is about how many series of bundles are kept. They are made without end, and must not push out
	// the authors. Past it the lower half give way to a blind height of their own, which hides no message.
	maxSeries = 1 << 12
)

// Cut holds the greatest height of each chain. The zero value is empty. Copies share their table, as
// copies of a map do: change only a Clone.
type Cut struct {
	heights map[wire.Chain]uint64
	// Every chain counts as covered under blind, and all that was signed in format 1 under blindFormat1.
	blind, blindFormat1 uint64
	// Every series counts as covered under blindBundles.
	blindBundles uint64
}

// Add raises a chain's height.
func (c *Cut) Add(chain wire.Chain, height uint64) {
	if c.Covers(chain, height) {
		return
	}
	before := len(c.heights)
	switch c.set(chain, height); {
	case len(c.heights) > MaxChains:
		heights := slices.Sorted(maps.Values(c.heights))
		c.Blind(heights[len(heights)-keptChains-1] + 1)
	case len(c.heights) > before && len(c.heights)%maxSeries == 0:
		var heights []uint64
		for chain, height := range c.heights {
			if chain.OfBundles() {
				heights = append(heights, height)
			}
		}
		if slices.Sort(heights); len(heights) >= maxSeries {
			c.blindSeries(heights[len(heights)-maxSeries/2])
		}
	}
}

func (c *Cut) set(chain wire.Chain, height uint64) {
	if c.heights == nil {
		c.heights = make(map[wire.Chain]uint64)
	}
	c.heights[chain] = height
}

func (c *Cut) blindSeries(under uint64) {
	if under > c.blindBundles {
		c.blindBundles = under
		maps.DeleteFunc(c.heights, func(chain wire.Chain, height uint64) bool { return chain.OfBundles() && height < under })
	}
}

// Lower takes a chain back to at most height, as far as the blind height allows.
func (c *Cut) Lower(chain wire.Chain, height uint64) {
	if c.heights[chain] > height {
		delete(c.heights, chain)
		c.Add(chain, height)
	}
}

// AddBundle adds b and each of its messages. A bundle with no messages is part of no chain.
func (c *Cut) AddBundle(b *wire.Bundle) {
	for i := range b.Messages {
		c.Add(b.Messages[i].Chain(), b.Messages[i].ID.Height)
	}
	if len(b.Messages) > 0 {
		c.Add(b.Chain(), b.ID.Height)
	}
}

// Blind covers every chain under a height. It stands in for history whose chains are not known.
func (c *Cut) Blind(under uint64) {
	if under > c.blind {
		c.blind = under
		maps.DeleteFunc(c.heights, func(_ wire.Chain, height uint64) bool { return height < under })
	}
}

// BlindFormat1 is Blind for history that holds nothing newer than format 1.
func (c *Cut) BlindFormat1(under uint64) { c.blindFormat1 = max(c.blindFormat1, under) }

// Covers reports whether the chain may have reached that height. It leaves out BlindFormat1, which a
// chain alone cannot decide.
func (c Cut) Covers(chain wire.Chain, height uint64) bool {
	return height < c.blind || chain.OfBundles() && height < c.blindBundles || height <= c.heights[chain]
}

// Reached reports whether the chain is known to have reached that height. A blind height does not count.
func (c Cut) Reached(chain wire.Chain, height uint64) bool { return height <= c.heights[chain] }

// CoversMessage reports whether m may be part of the history.
func (c Cut) CoversMessage(m *wire.Message) bool {
	return m.Format1 && m.ID.Height < c.blindFormat1 || c.Covers(m.Chain(), m.ID.Height)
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
	if len(c.heights)+len(other.heights) < maxSeries {
		for chain, height := range other.heights {
			c.Add(chain, height)
		}
		return
	}
	// What an overflow keeps must not depend on the order of a map.
	var added Cut
	for chain, height := range other.heights {
		if _, known := c.heights[chain]; known {
			c.Add(chain, height)
		} else if !c.Covers(chain, height) {
			added.set(chain, height)
		}
	}
	for _, r := range added.rows() {
		c.Add(r.chain, r.height)
	}
}

// Clone returns a copy that shares nothing.
func (c Cut) Clone() Cut {
	c.heights = maps.Clone(c.heights)
	return c
}

// Capped returns a copy that covers nothing above height.
func (c Cut) Capped(height uint64) Cut {
	capped := Cut{blind: min(c.blind, height+1), blindFormat1: min(c.blindFormat1, height+1), blindBundles: min(c.blindBundles, height+1)}
	for _, r := range c.rows() {
		capped.Add(r.chain, min(r.height, height))
	}
	return capped
}

// Top returns the greatest height that is covered, or 0.
func (c Cut) Top() uint64 {
	top := max(c.blind, c.blindFormat1, c.blindBundles, 1) - 1
	for _, height := range c.heights {
		top = max(top, height)
	}
	return top
}

// Len returns the number of chains.
func (c Cut) Len() int { return len(c.heights) }

type row struct {
	chain  wire.Chain
	height uint64
}

// rows returns the chains in ascending order.
func (c Cut) rows() []row {
	rows := make([]row, 0, len(c.heights))
	for chain, height := range c.heights {
		rows = append(rows, row{chain, height})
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
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.blindBundles), uint64(len(c.heights)))
	b = slices.Grow(b, len(c.heights)*(len(wire.Chain{})+binary.MaxVarintLen32))
	for _, r := range c.rows() {
		b = binary.AppendUvarint(append(b, r.chain[:]...), r.height)
	}
	return b
}

// Read reads what Append wrote.
func Read(r *wire.Reader) Cut {
	c := Cut{blind: r.Height(), blindFormat1: r.Height(), blindBundles: r.Height()}
	count := r.Count(min(MaxChains, r.Len()/len(wire.Chain{})))
	if count > 0 {
		c.heights = make(map[wire.Chain]uint64, count)
	}
	var chain, last wire.Chain
	for i := range count {
		r.Fill(chain[:])
		height := r.Height()
		if height < max(c.blind, 1) || i > 0 && compare(&chain, &last) <= 0 {
			r.Fail()
		}
		c.heights[chain], last = height, chain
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
