package roll

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// InterestOf wants what was given up, since the leaver may hold its last copy. It never goes by the height of a head, which
// may be new however low it is. Delivering the heads brings all that is new among the rest.
func InterestOf(s *store.Store, id wire.ID, head bool) Interest {
	if s.Durable(id) {
		return Held
	}
	switch verdict := s.Lookup(id); {
	case verdict == store.Held || s.IsDamaged(id):
		return Wanted
	case verdict == store.Forgotten || !head && !s.GivenUp(id) && id.Height < max(s.FetchFrom(), s.Waived().Start):
		return Unwanted
	}
	return Wanted
}
