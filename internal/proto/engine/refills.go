package engine

import "kestrel.example/skein/internal/format/wire"

// RateLimitsRefill is false for a former head, whose history may be gone for good: see forgoes.
func (h *historyHost) RateLimitsRefill(id wire.ID) bool {
	return h.watermark.RateLimitsRefills() && !h.recovery.IsFormerHead(id)
}
