package store

import (
	"cmp"

	"kestrel.example/skein/internal/format/wire"
)

// PassedOver reports whether a packed bundle, of which only the ID and the chain are known, lies in trimmed or skipped history.
func (s *Store) PassedOver(id wire.ID, chain wire.Chain) bool {
	skipped := cmp.Or(s.skipMarkers.SkippedCut, &s.skipMarkers.Borrowed)
	return id.Height < s.Watermark() && s.past.Forgotten.Covers(chain, id.Height) || id.Height < s.skipMarkers.SkipUnder && skipped.Covers(chain, id.Height)
}
