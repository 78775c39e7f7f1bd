package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// KindFleet is the kind of Fleet.
const KindFleet Kind = 140

// KindNudge is the empty sized frame by which a full keeper asks a neighbour to look. One that skips it does no harm.
const KindNudge Kind = 204

// Fleet says which list of keepers its sender has. A list may not fit a packet, so the receiver gets it from a keeper.
//
//	1 if it asks for the receiver's [1] | fleet[32] | number | count, { key[32], address }
type Fleet struct {
	Asks bool
	// Key and Number are zero if the sender has no list.
	Key    wire.Key
	Number uint64
	// Keepers holds the channel's, if the receiver is known to lack the list.
	Keepers []fleet.Keeper
}

// Append appends the frame.
func (f Fleet) Append(b []byte) []byte {
	body := []byte{0}
	if f.Asks {
		body[0] = 1
	}
	body = append(binary.AppendUvarint(append(body, f.Key[:]...), f.Number), byte(len(f.Keepers)))
	for _, k := range f.Keepers {
		body = wire.AppendAddr(append(body, k.Key[:]...), k.Addr)
	}
	return AppendSized(b, KindFleet, body)
}

// ReadFleet reads the body of the frame.
func ReadFleet(r *wire.Reader) (f Fleet) {
	f.Asks = r.Byte() == 1
	r.Fill(f.Key[:])
	f.Number = r.Uvarint()
	for range r.Count(fleet.Seats) {
		var k fleet.Keeper
		r.Fill(k.Key[:])
		k.Addr = r.Addr()
		f.Keepers = append(f.Keepers, k)
	}
	return f
}
