package rpc

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// On a thin line, one bundle may take longer than any wake. It then travels in parts. A client stores those that it has fetched,
// and a keeper holds those of a deposit in memory.

// longBundle is over how many bytes a bundle does so, and the size of a part.
const longBundle = 6 << 10

// part is some bytes of a bundle of that length, from an offset.
type part struct {
	id             wire.ID
	length, offset int
	bytes          []byte
}

func partOf(b *wire.Bundle, offset, size int) part {
	offset = min(offset, len(b.Raw))
	return part{b.ID, len(b.Raw), offset, b.Raw[offset:min(offset+size, len(b.Raw))]}
}

func (p part) append(b []byte) []byte {
	return appendSized(binary.AppendUvarint(binary.AppendUvarint(wire.AppendID(b, p.id), uint64(p.length)), uint64(p.offset)), p.bytes)
}

func readPart(r *wire.Reader) part {
	p := part{r.ID(), r.Count(wire.MaxBundle), r.Count(wire.MaxBundle), r.Sized()}
	if p.offset+len(p.bytes) > p.length {
		r.Fail()
	}
	return p
}

// ends reports whether p is the last of its bundle.
func (p part) ends() bool { return p.length > 0 && p.offset+len(p.bytes) == p.length }

// after returns the bytes so far with those of p, if it follows them.
func (p part) after(had []byte) []byte {
	if len(had) >= p.length { // it has been redacted since
		had = nil
	}
	if p.offset != len(had) {
		return had
	}
	return slices.Concat(had, p.bytes)
}

// dropSpentParts deletes those of bundles that have come another way, or been given up. Their texts must not outlast the log's.
func (v *Client) dropSpentParts() {
	refill := v.member.Thin().Refill.ID // given up, but wanted back
	spent := func(id wire.ID) bool { return v.member.Holds(id) || v.member.Settled(id) && id != refill }
	v.noteThin(func(t *folder.Thin) { *t = t.Without(spent) })
}

// handing is how far a long bundle of a deposit has come at one keeper.
type handing struct {
	id wire.ID
	// had is how many of its bytes the keeper has.
	had int
	// done holds the bundles that it has been sent all of, and whole is true if it takes no parts.
	done  []wire.ID
	whole bool
}

// firstLong cuts a page off before a bundle that must go in parts. It returns that bundle if its turn has come.
func (h *handing) firstLong(p *page, lacks []wire.ID) (long *wire.Bundle) {
	h.done = slices.DeleteFunc(h.done, func(id wire.ID) bool { return among(lacks, id) })
	short := page{limit: p.limit}
	for _, b := range p.bundles {
		if slices.Contains(h.done, b.ID) {
			continue
		}
		if len(b.Raw) > max(longBundle, p.limit) {
			long = b
			break
		}
		short.add(b)
	}
	if *p = short; long == nil || len(short.bundles) == 0 {
		return long
	}
	for _, b := range short.bundles {
		h.done = append(h.done, b.ID)
	}
	return nil
}

// handPart sends a keeper the next part. The first is empty, and asks how much earlier wakes have brought.
func (v *Client) handPart(now mono.Time, d *deposit, seat int, b *wire.Bundle) {
	share, voter := &d.shares[seat], &d.voters[seat]
	h, next := &share.parts, partOf(b, share.parts.had, max(longBundle, v.uploads.small))
	if h.id != b.ID {
		next = partOf(b, 0, 0)
	}
	share.long = true
	voter.call = v.ask(now, seat, kindPart, next.append(nil), func(then mono.Time, s standing, rest *wire.Reader) {
		h.id, h.had, share.long = b.ID, rest.Count(len(b.Raw)), false
		if h.whole = s.refusal != 0 || rest.Err() != nil; h.had == len(b.Raw) {
			h.id, h.done, share.lacks = wire.ID{}, append(h.done, b.ID), nil
		}
		v.noteReceipt(len(next.bytes) > 0 && then.Sub(now) < slowPage/2)
		voter.call, voter.againAt = nil, then
	})
	voter.call.Urgent = true
}

// takePart answers with how many bytes of the bundle the keeper has.
func (d *Handler) takePart(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	next, from := readPart(r), request.From()
	answer := func(had int) { d.answer(request, binary.AppendUvarint(nil, uint64(had))) }
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	if refusal := d.backend.RefusesDeposit(); refusal != 0 {
		return refusal
	}
	if d.backend.Holds(next.id) {
		answer(next.length)
	} else if had := d.keeper.Allowance().depositedParts.take(now, d.channel, from, next); len(had) == next.length {
		d.backend.TakeDeposit(from, [][]byte{had}, false, func(mono.Time, bool) { answer(next.length) })
	} else {
		d.expireLoans(now)
		d.backend.Touch()
		answer(len(had))
	}
	return 0
}
