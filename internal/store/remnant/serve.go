package remnant

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A bundle that waits in a remnant may be the last copy, so other members can fetch it as if it were parked.

// stretchBundles is how many waiting bundles share a row of a remnant's index, and so how many a lookup reads.
const stretchBundles = 16

// Heights holds those of some bundles. Its zero value holds none.
type Heights struct{ Low, High uint64 }

// stretch is a row of that index: a part of the file, and the heights of its bundles and their messages.
type stretch struct {
	from, to int64
	heights  Heights
	bundles  int
}

// index notes that b, which lies between from and r's offset, has had to wait.
func (r *File) index(b *wire.Bundle, from int64) {
	n := len(r.stretches)
	if n > 0 && r.offset <= r.stretches[n-1].to { // it is offered again
		return
	}
	if n == 0 || r.stretches[n-1].bundles == stretchBundles {
		r.stretches = append(r.stretches, stretch{from: from, heights: Heights{Low: b.Contents.Low}})
	}
	last := &r.stretches[len(r.stretches)-1]
	last.to, last.bundles = r.offset, last.bundles+1
	last.heights = Heights{min(last.heights.Low, b.Contents.Low), max(last.heights.High, b.ID.Height)}
	r.newest = b.ID
}

// Get returns a bundle that waits, or a message of one, or nil. After an error it may be there all the same.
func (all Set) Get(log Log, id wire.ID) (*wire.Bundle, error) {
	if !all.MayHold(id) {
		return nil, nil
	}
	for _, r := range all {
		for _, part := range r.stretches {
			if id.Height < part.heights.Low || id.Height > part.heights.High {
				continue
			}
			if b, err := part.get(log, r.Number, id); b != nil || err != nil {
				return b, err
			}
		}
	}
	return nil, nil
}

func (part stretch) get(log Log, number uint64, id wire.ID) (*wire.Bundle, error) {
	for offset := part.from; offset < part.to; {
		b, next, err := log.ReadRemnant(number, offset)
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

// Heads returns the last bundle that waits in each remnant.
func (all Set) Heads(log Log) (ids []wire.ID) {
	for _, r := range all {
		if r.Waits() && !log.Has(r.newest) {
			ids = append(ids, r.newest)
		}
	}
	return ids
}

// Waiting returns the IDs of the bundles that wait and of their messages, from an ID on and in ascending order. It returns false if
// there are too many to list.
func (all Set) Waiting(from wire.ID) (ids []wire.ID, ok bool) {
	for _, r := range all {
		if r.unlistedUnder > 0 {
			return nil, false
		}
		for id := range r.ids {
			if id.Compare(from) >= 0 {
				ids = append(ids, id)
			}
		}
	}
	slices.SortFunc(ids, wire.ID.Compare)
	return ids, true
}
