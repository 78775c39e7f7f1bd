package rpc

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// maxLoanIDs bounds each list of IDs in a loan call.
const maxLoanIDs = 128

// highest returns as many of the IDs as a list holds, each once and in ascending order.
func highest(ids ...[]wire.ID) []wire.ID {
	all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(ids...)), wire.ID.Compare))
	return slices.Clone(all[max(0, len(all)-maxLoanIDs):])
}

// those returns the IDs that pass a test.
func those(ids []wire.ID, passes func(wire.ID) bool) []wire.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id wire.ID) bool { return !passes(id) })
}

// borrower stands for a device, alike at all three keepers.
type borrower uint64

// wish is what a client lacks: the named IDs, and their ancestors from a height up, but for what it has with all that follows from that.
type wish struct {
	named, has []wire.ID
	floor      uint64
}

func (w wish) append(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendIDs(wire.AppendIDs(b, w.named), w.has), w.floor)
}

func readWish(r *wire.Reader) wish {
	return wish{r.IDs(nil, maxLoanIDs), r.IDs(nil, maxLoanIDs), r.Height()}
}

// load is what one call carries of a loan: whole bundles, or a part of one.
type load struct {
	raws [][]byte
	part part
}

func (l load) size() (bytes int) {
	for _, raw := range l.raws {
		bytes += len(raw)
	}
	return bytes + len(l.part.bytes)
}

// add reports whether all of a bundle has fitted into so many bytes. If the first does not, the load is its next part.
func (l *load) add(id wire.ID, raw []byte, room int, begun bookmark) bool {
	if len(raw) <= room {
		l.raws = append(l.raws, raw)
		return true
	}
	if begun.id != id || begun.had >= len(raw) {
		begun.had = 0
	}
	if len(l.raws) == 0 && room >= longBundle {
		l.part = partOf(&wire.Bundle{ID: id, Raw: raw}, begun.had, room)
	}
	return false
}

func (l load) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(l.raws)))
	for _, raw := range l.raws {
		b = appendSized(b, raw)
	}
	if b = append(b, flag(l.part.length > 0)); l.part.length > 0 {
		return l.part.append(b)
	}
	return b
}

func readLoad(r *wire.Reader) (l load) {
	if l.raws = readBundles(r); r.Byte() == 1 {
		l.part = readPart(r)
	}
	return l
}

// bookmark says how many bytes of a long bundle have arrived.
type bookmark struct {
	id  wire.ID
	had int
}

func (m bookmark) append(b []byte) []byte {
	if b = binary.AppendUvarint(b, uint64(m.had)); m.had > 0 {
		return wire.AppendID(b, m.id)
	}
	return b
}

func readBookmark(r *wire.Reader) (m bookmark) {
	if m.had = r.Count(wire.MaxBundle); m.had > 0 {
		m.id = r.ID()
	}
	return m
}

// loanSlip is the request of a loan call.
type loanSlip struct {
	// unit tells the device from others with its key.
	unit uint32
	wish
	// It asks for up to so many bytes of its loan queue, from an ID on.
	from  wire.ID
	bytes int
	begun bookmark
	// offered holds the client's heads if the keepers refuse them, and holds what it has of what is wanted.
	offered, holds []wire.ID
	// seeks asks for an order, but for none of those that it has served. With no holds, it asks for any that is short.
	seeks  bool
	served []borrower
	// Unless to is 0, the load is lent to that one.
	to borrower
	load
}

func (s loanSlip) append(b []byte) []byte {
	b = s.wish.append(binary.BigEndian.AppendUint32(b, s.unit))
	b = s.begun.append(binary.AppendUvarint(wire.AppendID(b, s.from), uint64(s.bytes)))
	b = append(wire.AppendIDs(wire.AppendIDs(b, s.offered), s.holds), flag(s.seeks), byte(len(s.served)))
	for _, served := range s.served {
		b = binary.BigEndian.AppendUint64(b, uint64(served))
	}
	return s.load.append(binary.AppendUvarint(b, uint64(s.to)))
}

func readLoanSlip(r *wire.Reader) loanSlip {
	s := loanSlip{unit: r.Uint32(), wish: readWish(r), from: r.ID(), bytes: r.Count(pageBytes), begun: readBookmark(r)}
	s.offered, s.holds, s.seeks = r.IDs(nil, maxLoanIDs), r.IDs(nil, maxLoanIDs), r.Byte() == 1
	for range r.Count(maxWishes) {
		s.served = append(s.served, borrower(r.Uint64()))
	}
	s.to, s.load = borrower(r.Uvarint()), readLoad(r)
	return s
}

// order asks a lender for up to so many bytes of a wish. Of the named IDs it has only those that the keeper still wants.
type order struct {
	// by is 0 if there is none.
	by borrower
	wish
	room int
	// haves holds short hashes of what the loan queue has already.
	haves []uint32
}

func (o order) append(b []byte) []byte {
	if b = binary.AppendUvarint(b, uint64(o.by)); o.by == 0 {
		return b
	}
	b = binary.AppendUvarint(binary.AppendUvarint(o.wish.append(b), uint64(o.room)), uint64(len(o.haves)))
	for _, have := range o.haves {
		b = binary.BigEndian.AppendUint32(b, have)
	}
	return b
}

func readOrder(r *wire.Reader) (o order) {
	if o.by = borrower(r.Uvarint()); o.by != 0 {
		o.wish, o.room = readWish(r), r.Count(handlerLoans)
		for range r.Count(handlerLoans / loanCost) {
			o.haves = append(o.haves, r.Uint32())
		}
		slices.Sort(o.haves)
	}
	return o
}

// loanAnswer is the answer to a loan call.
type loanAnswer struct {
	wanted, offered []wire.ID
	// The load is from the client's loan queue, and next holds the ID at which that goes on, if it does.
	load
	next []wire.ID
	// more is true if the loan queue that it has lent to takes more, and begun is how far its last part has come.
	more  bool
	begun bookmark
	order order
	// further is true if there may be another order for it.
	further bool
}

func (a loanAnswer) append(b []byte) []byte {
	b = wire.AppendIDs(a.load.append(wire.AppendIDs(wire.AppendIDs(b, a.wanted), a.offered)), a.next)
	return append(a.order.append(a.begun.append(append(b, flag(a.more)))), flag(a.further))
}

func readLoanAnswer(r *wire.Reader) loanAnswer {
	return loanAnswer{r.IDs(nil, maxLoanIDs), r.IDs(nil, maxLoanIDs), readLoad(r), r.IDs(nil, 1), r.Byte() == 1, readBookmark(r), readOrder(r), r.Byte() == 1}
}
