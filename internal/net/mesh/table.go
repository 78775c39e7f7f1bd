package mesh

// Table holds a value for each link that is up. The zero value is ready.
type Table[T any] []T

// At returns the value for p. The pointer is valid until At is called for a new link.
func (t *Table[T]) At(p *Peer) *T {
	if p.Slot >= len(*t) {
		*t = append(*t, make([]T, p.Slot+1-len(*t))...)
	}
	return &(*t)[p.Slot]
}

// Reset zeroes the value for p.
func (t *Table[T]) Reset(p *Peer) {
	if p.Slot < len(*t) {
		clear((*t)[p.Slot : p.Slot+1])
	}
}
