package mesh

import "slices"

// Table holds a value for each link that is up. The zero value is ready.
type Table[T any] []T

// At returns the value for p. The pointer is valid until At is called for a new link.
func (t *Table[T]) At(p *Peer) *T {
	if p.Slot >= len(*t) {
		t.grow(p.Slot + 1)
	}
	return &(*t)[p.Slot]
}

// grow leaves an eighth to spare, where append would double the room. Tables are much of a quiet channel's memory.
func (t *Table[T]) grow(size int) {
	if size > cap(*t) {
		*t = append(slices.Grow(Table[T](nil), size+size/8), *t...)
	}
	*t = (*t)[:size]
}

// Reset zeroes the value for p.
func (t *Table[T]) Reset(p *Peer) {
	if p.Slot < len(*t) {
		clear((*t)[p.Slot : p.Slot+1])
	}
}
