package visit

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// span is the bundles from an ID up to a height, which is not included.
type span struct {
	from  wire.ID
	below uint64
}

func (s span) empty() bool { return s.from.Height >= s.below }

func (s span) holds(id wire.ID) bool { return id.Compare(s.from) >= 0 && id.Height < s.below }

// fetch asks for a span, and for some IDs besides.
type fetch struct {
	span
	// haves holds short hashes of the visitor's own bundles in the span. One that matches by chance hides a bundle only until it is asked for by name.
	haves []uint32
	named []wire.ID
	// urgent is true if the visitor's app has called Sync.
	urgent bool
	// Of the named IDs under the height low, it asks for up to so many ancestors. No span reaches those, since most bundles there are history that it skips.
	low, ancestors uint64
	// Unless longest is 0, a bundle of the span that has more bytes comes in parts of that size. The visitor has so many of begun.
	longest, had int
	begun        wire.ID
	// alsoNamed extends that to the named IDs, and keeps their pages as small.
	alsoNamed bool
}

// The first byte of the answer.
const (
	// The page follows, with all that was asked for.
	pageWhole = iota
	// Where to go on follows, and then the page.
	pagePart
	// The visitor's address follows.
	pageBusy
	// A part of the next bundle follows.
	pageLong
)

func shortHash(id wire.ID) uint32 { return uint32(id.Prefix()) }

func (f fetch) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(wire.AppendID(b, f.from), f.below), uint64(len(f.haves)))
	for _, have := range f.haves {
		b = binary.BigEndian.AppendUint32(b, have)
	}
	if b = append(wire.AppendIDs(b, f.named), flag(f.urgent)); f.ancestors > 0 || f.longest > 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, f.low), f.ancestors)
	}
	if f.longest > 0 {
		b = wire.AppendID(binary.AppendUvarint(binary.AppendUvarint(b, uint64(f.longest)), uint64(f.had)), f.begun)
		b = append(b, flag(f.alsoNamed))
	}
	return b
}

func readFetch(r *wire.Reader) fetch {
	f := fetch{span: span{r.ID(), r.Uvarint()}}
	for range r.Count(maxHaves) {
		f.haves = append(f.haves, r.Uint32())
	}
	if f.named, f.urgent = r.IDs(nil, maxNamed), r.Byte() == 1; r.Len() > 0 {
		f.low, f.ancestors = r.Uvarint(), r.Uvarint()
	}
	if r.Len() > 0 {
		f.longest, f.had, f.begun = r.Count(pageBytes), r.Count(wire.MaxBundle), r.ID()
		f.alsoNamed = r.Len() > 0 && r.Byte() == 1 && f.longest > 0
	}
	return f
}

func appendBusy(b []byte, visitor netip.AddrPort) []byte {
	return wire.AppendAddr(append(b, pageBusy), visitor)
}

// findsNothing reports whether f only names IDs that the log lacks. To say so costs a busy keeper no more than to say that it is busy.
func (f fetch) findsNothing(log Log) bool {
	return f.empty() && !slices.ContainsFunc(f.named, func(id wire.ID) bool { return log.Bundle(id) != nil })
}

// serve appends an answer of about so many bytes, from a log that is whole up to a height.
func (f fetch) serve(b []byte, log Log, bytes int, top uint64) []byte {
	var p page
	var ids []wire.ID
	if !f.empty() {
		ids = log.List(f.from, f.below, make([]wire.ID, 0, 16*min(f.below-f.from.Height, maxHaves/8)))
	}
	slices.Sort(f.haves)
	next := f.from
	for _, id := range ids {
		if p.bytes >= bytes {
			break
		}
		if _, had := slices.BinarySearch(f.haves, shortHash(id)); !had {
			bundle := log.Bundle(id)
			if f.longest > 0 && bundle != nil && len(bundle.Raw) > f.longest {
				return f.stopAt(b, &p, bundle, id)
			}
			p.add(bundle)
		}
		next = id.Next()
	}
	more := p.bytes >= bytes || len(ids) > 0 && len(ids) == cap(ids) || f.below > top+1
	if f.alsoNamed {
		bytes = min(bytes, p.bytes+f.longest)
	}
	for i := 0; i < len(f.named) && !more; i++ {
		bundle := log.Bundle(f.named[i])
		if f.splits(bundle) {
			return f.stopAt(b, &p, bundle, next)
		}
		p.add(bundle)
		more = p.bytes >= bytes
	}
	f.addAncestors(&p, log, bytes)
	if b = slices.Grow(b, p.bytes+4*len(p.bundles)+32); more {
		return p.appendCompact(wire.AppendID(append(b, pagePart), next))
	}
	return p.appendCompact(append(b, pageWhole))
}

// splits reports whether a bundle outside the span would go in parts.
func (f fetch) splits(b *wire.Bundle) bool { return f.alsoNamed && b != nil && len(b.Raw) > f.longest }

// stopAt appends an answer that ends before a long bundle and has the span go on at next, or else one that holds its next part.
func (f fetch) stopAt(b []byte, p *page, long *wire.Bundle, next wire.ID) []byte {
	if len(p.bundles) > 0 {
		return p.appendCompact(wire.AppendID(append(b, pagePart), next))
	}
	if long.ID != f.begun {
		f.had = 0
	}
	return partOf(long, f.had, f.longest).append(append(b, pageLong))
}

// addAncestors adds them as far as the page has room, each after a bundle that cites it.
func (f fetch) addAncestors(p *page, log Log, bytes int) {
	for i, left := 0, f.ancestors; i < len(p.bundles) && left > 0; i++ {
		for _, id := range p.bundles[i].Parents {
			if p.bundles[i].ID.Height >= f.low || left == 0 || p.bytes >= bytes {
				break
			}
			if b := log.Bundle(id); !f.splits(b) && p.add(b) {
				left--
			}
		}
	}
}
