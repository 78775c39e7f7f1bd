package holdings

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/recovery"
)

// A leaver is off the member lists from the moment that it says so, and a recovery then no longer waits for it. Until it has handed its log on,
// it may yet be the only holder of what that recovery has forgotten. So its neighbours remember what it has offered and they still lack, and name
// that to a recovery along with their own heads.

// maxOffered bounds those IDs.
const maxOffered = 32

// WithOffered returns them with one more.
func (h *Holdings) WithOffered(id wire.ID) []wire.ID {
	return slices.DeleteFunc(recovery.Highest(maxOffered, h.settings.Offered, []wire.ID{id}), h.needless)
}

// StillOffered returns those that the log on disk lacks and would take, ascending.
func (h *Holdings) StillOffered() []wire.ID {
	return slices.DeleteFunc(slices.Clone(h.settings.Offered), h.needless)
}

func (h *Holdings) needless(id wire.ID) bool {
	return h.store.Had(id) || h.store.GivenUp(id) || id.Height < h.store.FetchFrom()
}
