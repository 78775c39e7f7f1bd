package holdings

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/member/recovery"
)

// A leaver is off the member lists from the moment that it says so, and a recovery then no longer waits for it. Until it has handed its log on,
// it may yet be the only holder of what that recovery has forgotten. So its neighbours remember what it has offered and they still lack, and name
// that to a recovery along with their own heads.

// maxOffered bounds those IDs.
const maxOffered = 32

// offer says who has offered one of them in this run.
type offer struct {
	id     wire.ID
	leaver link.MemberID
}

// WithOffered returns them with one more.
func (h *Holdings) WithOffered(leaver link.MemberID, id wire.ID) []wire.ID {
	ids := slices.DeleteFunc(recovery.Highest(maxOffered, h.settings.Offered, []wire.ID{id}), h.needless)
	made := offer{id, leaver}
	h.offers = slices.DeleteFunc(h.offers, func(o offer) bool { return o == made })
	h.offers = slices.DeleteFunc(append(h.offers, made), func(o offer) bool { return !slices.Contains(ids, o.id) })
	return ids
}

// WithoutOffersOf returns them without those that only one leaver has offered, which has deleted its copy. Either a member that stays
// has taken them, and a recovery asks that one, or they are gone.
func (h *Holdings) WithoutOffersOf(leaver link.MemberID) []wire.ID {
	before := slices.Clone(h.offers)
	h.offers = slices.DeleteFunc(h.offers, func(o offer) bool { return o.leaver == leaver })
	return slices.DeleteFunc(h.StillOffered(), func(id wire.ID) bool {
		names := func(o offer) bool { return o.id == id }
		return slices.ContainsFunc(before, names) && !slices.ContainsFunc(h.offers, names)
	})
}

// StillOffered returns those that the log on disk lacks and would take, ascending.
func (h *Holdings) StillOffered() []wire.ID {
	return slices.DeleteFunc(slices.Clone(h.settings.Offered), h.needless)
}

func (h *Holdings) needless(id wire.ID) bool {
	return h.store.Had(id) || h.store.GivenUp(id) || id.Height < h.store.FetchFrom()
}
