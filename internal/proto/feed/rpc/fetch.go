package rpc

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// fetch asks for bundles by their IDs.
type fetch struct {
	named []wire.ID
	// Of the named IDs under the height low, it asks for up to so many ancestors.
	low, ancestors uint64
	// Unless longest is 0, a page has about that many bytes, and a longer bundle comes in parts of that size. The client has
	// so many bytes of begun.
	longest, had int
	begun        wire.ID
	// echo is the end of the request's range, which a partial answer repeats.
	echo uint64
}

// The first byte of the answer.
const (
	// The page follows, with all that was asked for.
	pageWhole = iota
	// An ID with the height of echo follows, and then a page with some of it.
	pagePart
	// The client's address follows.
	pageBusy
	// A part of the next bundle follows.
	pageLong
)

// The request begins with a range of heights and a list of short hashes, and has two flags. Those are unused: a client
// sends an empty range, and a keeper skips them.

func (f fetch) append(b []byte) []byte {
	b = append(wire.AppendID(b, wire.ID{}), 0, 0)
	if b = append(wire.AppendIDs(b, f.named), 1); f.ancestors > 0 || f.longest > 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, f.low), f.ancestors)
	}
	if f.longest > 0 {
		b = wire.AppendID(binary.AppendUvarint(binary.AppendUvarint(b, uint64(f.longest)), uint64(f.had)), f.begun)
		b = append(b, 1)
	}
	return b
}

func readFetch(r *wire.Reader) (f fetch) {
	_, f.echo = r.ID(), r.Height()
	r.Bytes(4 * r.Count(r.Len()))
	if f.named, _ = r.IDs(nil, maxNamed), r.Byte(); r.Len() > 0 {
		f.low, f.ancestors = r.Uvarint(), r.Uvarint()
	}
	if r.Len() > 0 {
		f.longest, f.had, f.begun = r.Count(pageBytes), r.Count(wire.MaxBundle), r.ID()
	}
	return f
}

func appendBusy(b []byte, client netip.AddrPort) []byte {
	return wire.AppendAddr(append(b, pageBusy), client)
}

// findsNothing reports whether f only names IDs that the log lacks. To say so costs a busy keeper no more than to say that it is busy.
func (f fetch) findsNothing(log Log) bool {
	return !slices.ContainsFunc(f.named, func(id wire.ID) bool { return log.Bundle(id) != nil })
}

// serve returns the answer.
func (f fetch) serve(log Log) []byte {
	p := page{limit: f.longest}
	more := false
	for i := 0; i < len(f.named) && !more; i++ {
		bundle := log.Bundle(f.named[i])
		if f.splits(bundle) && len(p.bundles) == 0 {
			return f.nextPart(bundle)
		}
		if !f.splits(bundle) {
			p.add(bundle)
		}
		more = f.splits(bundle) || p.full()
	}
	f.addAncestors(&p, log)
	if more {
		return p.appendCompact(wire.AppendID([]byte{pagePart}, wire.ID{Height: f.echo}))
	}
	return p.appendCompact([]byte{pageWhole})
}

// splits reports whether a bundle would go in parts.
func (f fetch) splits(b *wire.Bundle) bool {
	return f.longest > 0 && b != nil && len(b.Raw) > f.longest
}

func (f fetch) nextPart(long *wire.Bundle) []byte {
	if long.ID != f.begun {
		f.had = 0
	}
	return partOf(long, f.had, f.longest).append([]byte{pageLong})
}

// addAncestors adds them as far as the page has room, each after a bundle that cites it.
func (f fetch) addAncestors(p *page, log Log) {
	for i, left := 0, f.ancestors; i < len(p.bundles) && left > 0; i++ {
		for _, id := range p.bundles[i].Parents {
			if p.bundles[i].ID.Height >= f.low || left == 0 || p.full() {
				break
			}
			if b := log.Bundle(id); !f.splits(b) && p.add(b) {
				left--
			}
		}
	}
}
