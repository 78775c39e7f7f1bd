package frame

import "kestrel.example/skein/internal/format/wire"

// The frames by which a member that trimmed in format 1 learns that it has never had a message.
const (
	KindDoubt Kind = 70
	KindVouch Kind = 71
)

// Doubt asks which of the messages in a bundle came to the receiver after all of Heads.
//
//	ID | count, heads
type Doubt struct {
	ID    wire.ID
	Heads []wire.ID // ascending
}

// Append appends the frame.
func (d Doubt) Append(b []byte) []byte {
	return wire.AppendIDs(wire.AppendID(append(b, byte(KindDoubt)), d.ID), d.Heads)
}

// ReadDoubt reads the frame after its kind.
func ReadDoubt(r *wire.Reader) Doubt { return Doubt{r.ID(), r.IDs(nil, MaxSummaryHeads)} }

// Vouch answers a Doubt. A member that has yet to get the bundle or a head does not answer.
//
//	ID | one bit for each message of the bundle[32]
type Vouch struct {
	ID    wire.ID
	Later [wire.MaxMessages / 8]byte
}

// Append appends the frame.
func (v Vouch) Append(b []byte) []byte {
	return append(wire.AppendID(append(b, byte(KindVouch)), v.ID), v.Later[:]...)
}

// ReadVouch reads the frame after its kind.
func ReadVouch(r *wire.Reader) Vouch {
	v := Vouch{ID: r.ID()}
	r.Fill(v.Later[:])
	return v
}
