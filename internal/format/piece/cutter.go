package piece

import (
	"slices"
	"weak"
)

// Cutter cuts one bundle at a time, and reuses its memory for the next. That memory is several times the
// bundle's size, so the garbage collector may take it, and the bundle is then coded again. The zero value is ready.
type Cutter struct{ last weak.Pointer[coding] }

// coding holds all the pieces of one bundle.
type coding struct {
	raw    []byte
	shape  Shape
	buffer []byte
	shards [][]byte
}

// Piece returns one piece of raw, which must never change. It is valid until the next call with another
// bundle. Parity is computed only when asked for.
func (c *Cutter) Piece(raw []byte, striped bool, index int) []byte {
	shape := Shape{len(raw), striped}
	length := shape.Len()
	if shape.K() == 1 {
		return raw
	}
	if end := (index + 1) * length; end <= len(raw) {
		return raw[end-length : end]
	}
	last := c.last.Value()
	if last == nil {
		last = new(coding)
		c.last = weak.Make(last)
	}
	if shape != last.shape || &raw[0] != &last.raw[0] {
		last.code(raw, shape)
	}
	return last.shards[index][:length]
}

func (c *coding) code(raw []byte, shape Shape) {
	c.raw, c.shape = raw, shape
	length := shape.Len()
	step := stride(length)
	c.buffer = slices.Grow(c.buffer[:0], shape.N()*step)[:shape.N()*step]
	clear(c.buffer[:shape.K()*step])
	c.shards = c.shards[:0]
	for shard := range slices.Chunk(c.buffer, step) {
		c.shards = append(c.shards, shard)
		raw = raw[copy(shard[:length], raw):]
	}
	must(shape.coder().Encode(c.shards))
}
