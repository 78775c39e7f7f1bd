package feed

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// AskedInVain reports whether a keeper's read that wanted id has ended, and has added nothing to the log. The reader goes on to
// try the other keepers, one after another. They probably lack id too, and a short wake may end before the last has said so.
func (r *Reader) AskedInVain(id wire.ID) bool {
	ended := func(h *holder) bool { return h.asked[id] && (r.read == nil || r.read.holder != h) }
	return !r.Verifying() && r.latest() == r.logged && slices.ContainsFunc(r.keepers, ended)
}
