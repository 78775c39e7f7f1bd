package piece

import (
	"slices"
	"sync"
)

// Assembly collects the pieces of one bundle.
type Assembly struct {
	shape  Shape
	have   Held
	order  []uint8 // the index of each piece in buffer
	buffer []byte  // pieces as they came
	bench  *bench  // from Bytes until Release
}

// bench is the room that rebuilding takes. Many bundles are being collected at once, but only one is rebuilt.
type bench struct {
	buffer []byte // room for the rebuilt pieces, then for the bundle
	shards [][]byte
}

var (
	assemblies = sync.Pool{New: func() any { return new(Assembly) }}
	benches    = sync.Pool{New: func() any { return new(bench) }}
)

// NewAssembly returns an empty assembly for a valid shape. Release it when done.
func NewAssembly(shape Shape) *Assembly {
	a := assemblies.Get().(*Assembly)
	a.shape, a.have, a.order, a.buffer = shape, Held{}, a.order[:0], a.buffer[:0]
	return a
}

// Release lets the memory of a, and of what Bytes returned, be used again.
func (a *Assembly) Release() {
	if a.bench != nil {
		benches.Put(a.bench)
		a.bench = nil
	}
	assemblies.Put(a)
}

// Shape returns the shape of the pieces that a takes.
func (a *Assembly) Shape() Shape { return a.shape }

// Have returns the pieces that a holds.
func (a *Assembly) Have() Held { return a.have }

// Piece returns a piece that a holds, or nil. It is valid until the next Add.
func (a *Assembly) Piece(index int) []byte {
	at, length := slices.Index(a.order, uint8(index)), a.shape.Len()
	if at < 0 {
		return nil
	}
	return a.buffer[at*stride(length):][:length]
}

// Short returns how many more pieces a needs.
func (a *Assembly) Short() int { return a.shape.K() - len(a.order) }

// Add copies in a piece of a's shape, and reports whether it was of use.
func (a *Assembly) Add(index int, data []byte) bool {
	if a.have.Has(index) || a.Short() == 0 {
		return false
	}
	a.have = a.have.With(index)
	a.order = append(a.order, uint8(index))
	at, step := len(a.buffer), stride(len(data))
	a.buffer = slices.Grow(a.buffer, step)[:at+step]
	clear(a.buffer[at+copy(a.buffer[at:], data):])
	return true
}

// Bytes returns the bundle once Short is 0. A false piece gives false bytes: the caller checks the hash.
func (a *Assembly) Bytes() []byte {
	k, length := a.shape.K(), a.shape.Len()
	if k == 1 {
		return a.buffer[:length]
	}
	if a.bench == nil {
		a.bench = benches.Get().(*bench)
	}
	b, step := a.bench, stride(length)
	b.buffer = slices.Grow(b.buffer[:0], 2*k*step)
	spare, whole := b.buffer[:k*step], b.buffer[k*step:k*step]
	b.shards = slices.Grow(b.shards[:0], a.shape.N())[:a.shape.N()]
	clear(b.shards)
	for i := range k {
		b.shards[i] = spare[i*step : i*step : (i+1)*step]
	}
	for at, index := range a.order {
		b.shards[index] = a.buffer[at*step : (at+1)*step]
	}
	must(a.shape.coder().ReconstructData(b.shards))
	for _, shard := range b.shards[:k] {
		whole = append(whole, shard[:length]...)
	}
	return whole[:a.shape.Size]
}
