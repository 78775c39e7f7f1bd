package history

import (
	"bytes"
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// Nothing names the ancestors of an ID that nobody holds, yet a distant member may hold some. So the heights between
// a gap and the nearest bundle under it are searched for too, like one more ID. A holder lists what it has there,
// and the cites of that lead to the rest.
//
// The ID of such a range has the height that it ends under. Its hash is the height that it begins at, and then zeros.

func rangeID(from, under uint64) wire.ID {
	id := wire.ID{Height: under}
	binary.BigEndian.PutUint64(id.Hash[:], from)
	return id
}

func rangeFrom(id wire.ID) uint64 { return binary.BigEndian.Uint64(id.Hash[:]) }

func isRange(id wire.ID) bool {
	var zeros [wire.HashSize - 8]byte
	return rangeFrom(id) > 0 && rangeFrom(id) < id.Height && bytes.Equal(id.Hash[8:], zeros[:])
}

// waitFor returns how long nobody must have held an ID. A range is decided with its gap, and needs no wait of its own.
func waitFor(id wire.ID) time.Duration {
	if isRange(id) {
		return lookEvery
	}
	return MissingAfter
}

// appendRangeUnder appends the range of heights under a gap in which the member knows of nothing, if there is one.
func (h *History) appendRangeUnder(ids []wire.ID, height uint64) []wire.ID {
	if from := h.member.HighestUnder(height) + 1; from < height {
		return append(ids, rangeID(from, height))
	}
	return ids
}

// rangeWitness answers searches for ranges as well as for IDs.
type rangeWitness struct{ Member }

func (w rangeWitness) Serves(id wire.ID) bool {
	if isRange(id) {
		return w.HoldsBetween(rangeFrom(id), id.Height)
	}
	return w.Member.Serves(id)
}

func (w rangeWitness) Stance(id wire.ID) frame.Stance {
	if isRange(id) {
		return frame.Unaware
	}
	return w.Member.Stance(id)
}

// follow takes what the member's searches have found. A neighbour that holds part of a range is asked to list it.
func (h *History) follow(leads Leads) {
	h.Dials = append(h.Dials, leads.Dials...)
	for _, offer := range leads.Offers {
		if isRange(offer.ID) {
			h.Listers = append(h.Listers, Offer{offer.From, wire.ID{Height: offer.ID.Height}})
		} else {
			h.Offers = append(h.Offers, offer)
		}
	}
}
