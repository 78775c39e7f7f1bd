package mesh

import "slices"

// mostListed is the most rows that a table keeps in a list. Searching it touches no further cache line.
const mostListed = 15

// Table holds a value for each link that is up. The zero value is ready, and takes no room until At is called.
//
// Tables are much of a quiet channel's memory. A row's index is normally its link's slot. But the few links that outlast
// a stream have scattered slots, so a table then keeps only their rows, and lists those slots.
type Table[T any] struct {
	rows   []T
	listed bool
	slots  [mostListed]uint16
}

// At returns the value for p. The pointer is valid until At is called for a new link, or Reset for one that has gone.
func (t *Table[T]) At(p *Peer) *T {
	if !t.listed && p.Slot < len(t.rows) {
		return &t.rows[p.Slot]
	}
	row := t.InSlot(p.Slot)
	if row == nil {
		t.grow(p)
		row = t.InSlot(p.Slot)
	}
	return row
}

// InSlot returns the value for the link in a slot. It may return nil in place of a zero value.
func (t *Table[T]) InSlot(slot int) *T {
	if t.listed {
		slot = slices.IndexFunc(t.slots[:len(t.rows)], func(s uint16) bool { return int(s) == slot })
	}
	if slot < 0 || slot >= len(t.rows) {
		return nil
	}
	return &t.rows[slot]
}

// Rows returns all the values in no order, and some zero ones.
func (t *Table[T]) Rows() []T { return t.rows }

// Reset zeroes the value for p. If p has gone, the table may give back room.
func (t *Table[T]) Reset(p *Peer) {
	if row := t.InSlot(p.Slot); row != nil {
		*row = *new(T)
	}
	if !p.Gone() || len(p.group.peers) >= min(mostListed, cap(t.rows)/2) {
		return
	}
	if slots := p.group.appendSlots(make([]uint16, 0, mostListed)); len(slots) <= mostListed {
		t.list(slots)
	}
}

// grow adds rows for p and for all other new links.
func (t *Table[T]) grow(p *Peer) {
	size := p.Slot + 1
	if p.group != nil {
		size = max(size, len(p.group.bySlot))
	}
	if !t.listed {
		if size > cap(t.rows) {
			t.rows = append(slices.Grow([]T(nil), roomFor(size)), t.rows...)
		}
		t.rows = t.rows[:size]
		return
	}
	slots := p.group.appendSlots(append([]uint16{uint16(p.Slot)}, t.slots[:len(t.rows)]...))
	slices.Sort(slots)
	if slots = slices.Compact(slots); len(slots) <= mostListed {
		t.list(slots)
		return
	}
	rows := make([]T, size)
	for i, row := range t.rows {
		rows[t.slots[i]] = row
	}
	*t = Table[T]{rows: rows}
}

// roomFor returns how many rows to allocate. A stream's links come within seconds, so small steps would make much garbage.
func roomFor(rows int) int { return rows + max(min(rows, 4), rows/16) }

// list keeps the rows of some slots.
func (t *Table[T]) list(slots []uint16) {
	rows := make([]T, len(slots))
	for i, slot := range slots {
		if row := t.InSlot(int(slot)); row != nil {
			rows[i] = *row
		}
	}
	t.rows, t.listed = rows, true
	copy(t.slots[:], slots)
}

// appendSlots appends those of the links that are up, or that the handler is being told have gone.
func (g *Group) appendSlots(slots []uint16) []uint16 {
	for slot, p := range g.bySlot {
		if p != nil {
			slots = append(slots, uint16(slot))
		}
	}
	return slots
}
