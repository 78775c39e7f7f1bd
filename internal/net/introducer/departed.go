package introducer

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// A member that is no longer in the rosters may have left, or may only be switched off. Whoever knows it from a roster alone has no other
// way to tell, and a last leaver would keep its copy for that member. So rosters name the latest that have left, for as long as the topic has members.

const (
	maxDeparted  = 8
	departedMark = 0x02
)

func (t *table) noteDeparture(m *member) {
	t.forgetDeparture(m)
	earlier := t.departed[m.topic]
	t.departed[m.topic] = append(earlier[max(0, len(earlier)+1-maxDeparted):], m.id)
}

func (t *table) forgetDeparture(m *member) {
	if i := slices.Index(t.departed[m.topic], m.id); i >= 0 {
		t.departed[m.topic] = slices.Delete(t.departed[m.topic], i, i+1)
	}
}

func appendDeparted(b []byte, ids []link.MemberID) []byte {
	if len(ids) > 0 {
		b = append(b, departedMark, byte(len(ids)))
	}
	for _, id := range ids {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	return b
}

func readDeparted(r *wire.Reader) (ids []link.MemberID) {
	if !takeMark(r, departedMark) {
		return nil
	}
	for range r.Count(maxDeparted) {
		ids = append(ids, link.MemberID(r.Uint64()))
	}
	return ids
}

// takeMark reads the byte that begins an optional part of a roster, if that part is next.
func takeMark(r *wire.Reader, mark byte) bool {
	ahead := *r
	if ahead.Byte() != mark {
		return false
	}
	*r = ahead
	return true
}
