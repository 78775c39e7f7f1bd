package visit

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Members that sleep seldom meet, but each meets the keepers. So a visitor asks those which members have heard of the fleet.

func appendMembers(b []byte, ids []link.MemberID) []byte {
	b = binary.AppendUvarint(b, uint64(len(ids)))
	for _, id := range ids {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	return b
}

func readMembers(r *wire.Reader) (ids []link.MemberID) {
	for range r.Count(frame.MaxNames) {
		ids = append(ids, link.MemberID(r.Uint64()))
	}
	return ids
}
