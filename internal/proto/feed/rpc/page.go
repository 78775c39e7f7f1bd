package rpc

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// page gathers the bundles of one call, each once.
type page struct {
	bundles []*wire.Bundle
	// places holds one more than each one's index.
	places map[wire.ID]int
	// It is full at limit bytes, or at pageBytes if that is 0.
	bytes, limit int
}

func (p *page) full() bool { return p.bytes >= cmp.Or(p.limit, pageBytes) }

// add reports whether b is there, and new to the page.
func (p *page) add(b *wire.Bundle) bool {
	if b == nil || p.places[b.ID] > 0 {
		return false
	}
	if p.places == nil {
		p.places = map[wire.ID]int{}
	}
	p.bundles, p.places[b.ID], p.bytes = append(p.bundles, b), len(p.bundles)+1, p.bytes+len(b.Raw)
	return true
}

// A fifth of a short message is its author's key and the hash that it cites. A fetched page leaves out those that its earlier bundles give:
//
//	count | for each bundle: count, for each hole: (length, the bytes before it | 2 * how many bundles back, + 1 for its key) | length, the rest

// maxHoles bounds those of one bundle.
const maxHoles = 8

func (p *page) appendCompact(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(p.bundles)))
	authors := map[wire.Key]int{}
	for i, bundle := range p.bundles {
		count, rest := len(b), bundle.Raw
		b = append(b, 0)
		leaveOut := func(field []byte, place, ofKey int) {
			if place == 0 || place > i || b[count] == maxHoles {
				return
			}
			if before, after, found := bytes.Cut(rest, field); found {
				b, rest = binary.AppendUvarint(appendSized(b, before), uint64(2*(i-place)+ofKey)), after
				b[count]++
			}
		}
		if bundle.Solo() {
			for _, id := range bundle.Cites {
				leaveOut(id.Hash[:], p.places[id], 0)
			}
			leaveOut(bundle.Publisher[:], authors[bundle.Publisher], 1)
			authors[bundle.Publisher] = i + 1
		}
		b = appendSized(b, rest)
	}
	return b
}

func readCompact(r *wire.Reader, channel wire.ChannelID) [][]byte {
	raws := make([][]byte, r.Count(r.Len()/64)) // a signature alone is that long
	parsed := make([]*wire.Bundle, len(raws))
	for i := range raws {
		for range r.Count(maxHoles) {
			before, hole := r.Sized(), r.Count(2*len(raws))
			at := i - 1 - hole/2
			if at >= 0 && parsed[at] == nil {
				parsed[at], _ = wire.Parse(channel, raws[at])
			}
			if at < 0 || parsed[at] == nil {
				r.Fail()
				return nil
			}
			raws[i] = append(append(raws[i], before...), [2][]byte{parsed[at].ID.Hash[:], parsed[at].Publisher[:]}[hole%2]...)
		}
		if rest := r.Sized(); raws[i] == nil {
			raws[i] = rest
		} else {
			raws[i] = append(raws[i], rest...)
		}
	}
	return raws
}
