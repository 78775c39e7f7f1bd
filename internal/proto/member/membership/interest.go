package membership

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

// InterestOf says what a member makes of a leaver's bundle, given what [watermark.Watermark.Wants] says of it. It takes any gap that
// it would not drop, since the leaver may hold the last copy. It never goes by the height of a head, which may be new
// however low it is. Delivering the heads brings all that is new among the rest.
func InterestOf(s *store.Store, id wire.ID, head bool, want watermark.Want) Interest {
	if s.Durable(id) {
		return Held
	}
	switch verdict := s.Lookup(id); {
	case verdict == store.Held || s.IsDamaged(id):
		return Wanted
	case verdict == store.Forgotten || want == watermark.Unwanted:
		return Unwanted
	case want == watermark.NoGap && !head && id.Height < max(s.FetchFrom(), s.SkipState().Start):
		return Unwanted
	}
	return Wanted
}
