package past

import "kestrel.example/skein/internal/format/wire"

// maxRecognised bounds a Recognised.
const maxRecognised = 4096

// Recognised holds the latest IDs that a cut has kept out of the log, which would otherwise be fetched again at each cite.
type Recognised struct {
	certain map[wire.ID]bool
	order   []wire.ID // oldest first
}

// Old reports whether it holds an ID.
func (r *Recognised) Old(id wire.ID) bool {
	_, found := r.certain[id]
	return found
}

// Certain reports whether it holds one that the member is sure to have had.
func (r *Recognised) Certain(id wire.ID) bool { return r.certain[id] }

// Note adds an ID, unless it holds that.
func (r *Recognised) Note(id wire.ID, certain bool) {
	if r.certain == nil {
		r.certain = map[wire.ID]bool{}
	}
	if !r.Old(id) {
		r.certain[id], r.order = certain, append(r.order, id)
	}
	for ; len(r.order) > maxRecognised; r.order = r.order[1:] {
		delete(r.certain, r.order[0])
	}
}
