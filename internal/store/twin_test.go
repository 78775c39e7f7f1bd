package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// twin is the naive store: a list of bundles, from which it works out everything anew.
type twin struct {
	records []twinRecord
	durable int
	// trimmed counts the entries that are gone, and floor is the store's.
	trimmed uint64
	floor   uint64
	passed  []wire.ID
}

type twinRecord struct {
	bundle  *wire.Bundle
	entries []wire.ID
}

func (w *twin) has(id wire.ID) bool { return holds(w.records, id) }

func holds(records []twinRecord, id wire.ID) bool {
	return slices.ContainsFunc(records, func(r twinRecord) bool { return r.bundle.ID == id || slices.Contains(r.entries, id) })
}

func (w *twin) append(b *wire.Bundle) {
	r := twinRecord{bundle: b}
	for i := range b.Messages {
		if id := b.Messages[i].ID; !w.has(id) && !slices.Contains(r.entries, id) {
			r.entries = append(r.entries, id)
		}
	}
	w.records = append(w.records, r)
}

func headsOf(records []twinRecord) (heads []wire.ID) {
	for i, r := range records {
		if !slices.ContainsFunc(records[i+1:], func(later twinRecord) bool { return later.bundle.Covers(r.bundle.ID) }) {
			heads = append(heads, r.bundle.ID)
		}
	}
	slices.SortFunc(heads, wire.ID.Compare)
	return heads
}

func (w *twin) log() (ids []wire.ID) {
	for _, r := range w.records[:w.durable] {
		ids = append(ids, r.entries...)
	}
	return ids
}

// repeats says of each entry whether an earlier one, trimmed or not, has its post.
func (w *twin) repeats() map[wire.ID]bool {
	seen, repeats := map[wire.PostID]bool{}, map[wire.ID]bool{}
	for _, r := range w.records {
		for _, id := range r.entries {
			post := r.bundle.Find(id).Post()
			repeats[id], seen[post] = seen[post], true
		}
	}
	return repeats
}

func (w *twin) list(from wire.ID, below uint64, limit int) (refs []wire.ID) {
	for _, r := range w.records {
		if ref := r.bundle.ID; ref.Compare(from) >= 0 && ref.Height < below {
			refs = append(refs, ref)
		}
	}
	slices.SortFunc(refs, wire.ID.Compare)
	return refs[:min(limit, len(refs))]
}
