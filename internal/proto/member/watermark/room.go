package watermark

import "kestrel.example/skein/internal/format/wire"

// History that returns is logged last, and a byte limit trims the log from its start. So the history and all newer messages
// must fit into half of the member's room, or old messages would push out new ones.

// stretchBytes is the most that is parked for one stretch of a refill.
const stretchBytes = 64 << 10

// stretchLimit is stretchBytes, or less in a small room.
func (h *Watermark) stretchLimit() int64 {
	if room := h.room(); room > 0 {
		return min(stretchBytes, room/16)
	}
	return stretchBytes
}

// hasRoom reports whether history of that height fits. Its size is not known, so there must be room for a stretch that ends in the largest message.
func (h *Watermark) hasRoom(height uint64) bool {
	room := h.room()
	return room == 0 || h.store.FitsSince(height, room/2-h.stretchLimit()-wire.MaxPayload)
}

// overflows reports whether b has come for a refill whose room has run out since the member asked. It stays a gap, or becomes one.
func (h *Watermark) overflows(b *wire.Bundle) bool {
	if h.store.GivenUp(b.ID) {
		return !h.keeps() && h.Wants(b.ID) == Unwanted
	}
	return h.regrets(b.ID.Height) && h.comesInStretches(b) && h.precedesLog(b.ID) && !h.hasRoom(b.ID.Height) && !h.store.Has(b.ID)
}

// NoteRoom reports whether the member's room has grown since the last call. It may then want further gaps.
func (h *Watermark) NoteRoom() (grew bool) {
	before := h.lastRoom
	h.lastRoom = h.room()
	return before != 0 && (h.lastRoom == 0 || h.lastRoom > before)
}
