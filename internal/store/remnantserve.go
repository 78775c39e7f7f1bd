package store

import "kestrel.example/skein/internal/format/wire"

// A bundle that waits in a remnant may be the last copy, so other members can fetch it as if it were parked.

// stretchBundles is how many waiting bundles share a row of a remnant's index, and so how many a lookup reads.
const stretchBundles = 16

// stretch is such a row: a part of the file, and the heights of its bundles and their messages.
type stretch struct {
	from, to int64
	heights  heightRange
	bundles  int
}

// index notes that b, which lies between from and r's offset, has had to wait.
func (r *remnant) index(b *wire.Bundle, from int64) {
	n := len(r.stretches)
	if n > 0 && r.offset <= r.stretches[n-1].to { // it is offered again
		return
	}
	if n == 0 || r.stretches[n-1].bundles == stretchBundles {
		r.stretches = append(r.stretches, stretch{from: from, heights: heightRange{low: b.Contents.Low}})
	}
	last := &r.stretches[len(r.stretches)-1]
	last.to, last.bundles = r.offset, last.bundles+1
	last.heights = heightRange{min(last.heights.low, b.Contents.Low), max(last.heights.high, b.ID.Height)}
	r.newest = b.ID
}

// GetSetAside is Get for what waits in a remnant. After an error it may be there all the same.
func (s *Store) GetSetAside(id wire.ID) (*wire.Bundle, error) {
	if !s.InRemnant(id) {
		return nil, nil
	}
	for _, r := range s.remnants {
		for _, part := range r.stretches {
			if id.Height < part.heights.low || id.Height > part.heights.high {
				continue
			}
			if b, err := s.getIn(r.number, part, id); b != nil || err != nil {
				return b, err
			}
		}
	}
	return nil, nil
}

func (s *Store) getIn(number uint64, part stretch, id wire.ID) (*wire.Bundle, error) {
	for offset := part.from; offset < part.to; {
		b, next, err := s.readRemnant(number, offset)
		if b == nil || b.ID == id {
			return b, err
		}
		if m := b.Find(id); m != nil {
			return m.Alone(), nil
		}
		offset = next
	}
	return nil, nil
}

// RemnantHeads returns the last bundle that waits in each remnant.
func (s *Store) RemnantHeads() (ids []wire.ID) {
	for _, r := range s.remnants {
		if r.waiting != nil && !s.Has(r.newest) {
			ids = append(ids, r.newest)
		}
	}
	return ids
}
