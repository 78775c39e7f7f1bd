package piece

import "slices"

// Cutter cuts one bundle at a time, and reuses its memory for the next. The zero value is ready.
type Cutter struct {
	raw    []byte
	shape  Shape
	coded  bool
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
	if !c.coded || shape != c.shape || &raw[0] != &c.raw[0] {
		c.code(raw, shape)
	}
	return c.shards[index][:length]
}

func (c *Cutter) code(raw []byte, shape Shape) {
	c.raw, c.shape, c.coded = raw, shape, true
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
