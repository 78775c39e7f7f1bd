package rpc

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A keeper's heads do not show the IDs that it has passed. So its answer to a look, and its receipts, name those holes, unless
// the request shows by a digest that the client knows them. A client deposits the ones that it holds, beside its own messages.

// holesNamed is how many a keeper names. It takes the highest.
const holesNamed = 1024

// holes holds one keeper's, in ascending order.
type holes []wire.ID

// digest is 0 for none.
func (h holes) digest() uint64 {
	if len(h) == 0 {
		return 0
	}
	sum := sha256.Sum256(wire.AppendIDs(nil, h))
	return binary.BigEndian.Uint64(sum[:])
}

// lookFields returns those of a look by a client that knows these holes.
func (h holes) lookFields() []byte {
	if len(h) == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, h.digest())
}

// news returns the end of an answer to a client that knows the holes with that digest.
func (h holes) news(known uint64) []byte {
	if h.digest() == known {
		return nil
	}
	return wire.AppendIDs(nil, h)
}

// updated reads that end.
func (h holes) updated(r *wire.Reader) holes {
	if r.Len() == 0 || r.Err() != nil {
		return h
	}
	if named := r.IDs(nil, holesNamed); r.Err() == nil {
		return named
	}
	return h
}

func (d *Handler) holes() holes {
	all := d.backend.Holes()
	return all[max(0, len(all)-holesNamed):]
}

// readKnownHoles reads the first field of a look, which is the digest of the holes that its client knows.
func readKnownHoles(look *wire.Reader) uint64 {
	if look.Len() < 8 {
		return 0
	}
	return look.Uint64()
}

// look returns the fields of a look's answer.
func (d *Handler) look(now mono.Time, request *wire.Reader) []byte {
	known, s := readKnownHoles(request), d.backend.Summons()
	s.Loans, s.Appeals = d.noticeOfLoans(now), d.appeals.Stand(now)
	summons, news := s.append(nil), d.holes().news(known)
	if summons == nil && news != nil {
		summons = wire.AppendIDs([]byte{0}, nil) // no flags, and no holders
	}
	return slices.Concat(wire.AppendIDs(nil, d.backend.Heads()), summons, news)
}

type filling struct {
	// holes holds what each keeper has last named.
	holes [fleet.Seats]holes
	// owed holds those of them that the member has, in the order in which to deposit them, and filled those that it has
	// deposited since it woke.
	owed, filled []wire.ID
	fill         *deposit // or nil
}

// owes reports whether a hole is the member's to fill.
func (v *Client) owes(id wire.ID) bool {
	return !slices.Contains(v.filled, id) && (slices.Contains(v.owed, id) || v.member.Settled(id) && v.member.Bundle(id) != nil)
}

func (v *Client) heardHoles(seat int, named holes) {
	v.holes[seat] = named
	unnamed := func(id wire.ID) bool {
		return !slices.ContainsFunc(v.holes[:], func(h holes) bool { return among(h, id) })
	}
	v.owed = slices.DeleteFunc(v.owed, unnamed)
	for _, id := range named {
		if !slices.Contains(v.owed, id) && v.owes(id) {
			v.owed = append(v.owed, id)
		}
	}
}

// owesUnder reports whether the member has yet to fill one of those holes that a message may follow.
func (v *Client) owesUnder(message wire.ID, named holes) bool {
	return slices.ContainsFunc(v.owed, func(id wire.ID) bool { return id.Height < message.Height && among(named, id) })
}

// fillRefusal returns why the keepers refuse what the member's own message waits for, or 0.
func (v *Client) fillRefusal() fleet.Refusal {
	if v.fill == nil || v.deposit == nil || v.deposit.surplus {
		return 0
	}
	return v.fill.refusal()
}

func (v *Client) stopFilling() {
	v.endFill()
	v.owed, v.filled = nil, nil
}

func (v *Client) endFill() {
	if v.fill != nil {
		v.fill.cancel(v.Sessions)
		v.fill = nil
	}
}

func (v *Client) tickFilling(now mono.Time) {
	if v.fill != nil {
		v.settleFill(now, v.fill)
	}
	if v.fill == nil {
		var p page
		v.owed = slices.DeleteFunc(v.owed, func(id wire.ID) bool { return !p.full() && !p.add(v.member.Bundle(id)) })
		if len(p.bundles) == 0 {
			return
		}
		// Another holder may have been quicker, so each keeper is asked before it is sent anything.
		v.fill = &deposit{poll: poll{since: now}, messages: p.bundles, spreading: true, surplus: true, furtherAt: now}
	}
	v.pursue(now, v.fill)
}

// settleFill ends a deposit once two keepers have the message, among them all that have named it and answer. One that gets
// nowhere goes to the back.
func (v *Client) settleFill(now mono.Time, d *deposit) {
	id, stalled, lacking := d.last().ID, now.Sub(d.furtherAt) >= patience, false
	for seat, named := range v.holes {
		lacking = lacking || among(named, id) && !d.shares[seat].had && d.voters[seat].refusal == 0 && !v.failing(seat)
	}
	at := slices.Index(v.owed, id)
	switch _, _, agreed := d.agreed(d.given); {
	case at < 0:
	case agreed && (!lacking || stalled):
		v.owed, v.filled = slices.Delete(v.owed, at, at+1), append(v.filled[max(0, len(v.filled)+1-fleet.Seats*holesNamed):], id)
	case stalled && len(v.owed) > 1 && d.willing(&v.channelCaller) >= fleet.Quorum:
		// The next deposit asks about another ID: one of the next page, or else of this one.
		next := min(at+1, len(v.owed)-1)
		v.owed = slices.Concat(v.owed[next:], v.owed[:next])
	default:
		return
	}
	v.endFill()
}
