package engine

import "kestrel.example/skein/internal/format/wire"

// RationsRefill is false for a former head, whose history may be gone for good: see forgoes.
func (h *historian) RationsRefill(id wire.ID) bool {
	return h.horizon.RationsRefills() && !h.recovery.IsFormerHead(id)
}
