package fleet

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
)

// MaxTicket is the longest encoding of a ticket, so that one fits a packet.
const MaxTicket = 900

// Ticket asks a fleet to keep a channel. It lets a keeper link to the members, and holds no key to a sealed channel's text.
//
//	secret[32] | length, token | length, spare token | count, introducers | owner[32], if the secret is of an owned channel | later fields
type Ticket struct {
	Secret wire.Secret
	Token  Token
	// Spare is the last other token that a keeper was shown, or empty.
	Spare Token
	// Introducers are each a "host:port".
	Introducers []string
	Owner       wire.Key
	// Later holds the fields that this version does not know, which keepers store and pass on.
	Later []byte
}

// Append appends the encoding. It leaves out the last introducers if they would take it over MaxTicket.
func (t Ticket) Append(b []byte) []byte {
	if t.Secret.Traits()&wire.Owned != 0 {
		t.Later = slices.Concat(t.Owner[:], t.Later)
	}
	for listed := len(t.Introducers); ; listed-- {
		whole := append(hosts.AppendTexts(appendSized(appendSized(append(b, t.Secret[:]...), t.Token), t.Spare), t.Introducers[:listed]), t.Later...)
		if len(whole)-len(b) <= MaxTicket || listed == 0 {
			return whole
		}
	}
}

// ParseTicket decodes a ticket, which shares no memory with raw. It does not open the token.
func ParseTicket(raw []byte) (Ticket, error) {
	var t Ticket
	r := wire.NewReader(slices.Clone(raw))
	r.Fill(t.Secret[:])
	t.Token, t.Spare, t.Introducers = r.Sized(), r.Sized(), hosts.ReadTexts(&r)
	if t.Secret.Traits()&wire.Owned != 0 {
		r.Fill(t.Owner[:])
	}
	if r.Len() > 0 {
		t.Later = r.Bytes(r.Len())
	}
	if _, _, err := hosts.ParseIntroducers(t.Introducers); err != nil || r.Err() != nil || len(raw) > MaxTicket {
		return Ticket{}, fmt.Errorf("%w: the ticket is damaged", ErrInvalid)
	}
	return t, nil
}
