package engine

import "kestrel.example/skein/internal/format/wire"

// RateLimitsRefill is false for a former head, whose history may be gone for good: see forgoes.
func (h *historyHost) RateLimitsRefill(id wire.ID) bool {
	return h.watermark.RateLimitsRefills() && !h.recovery.IsFormerHead(id)
}

// refillRoom returns how large the log may grow for history that returns, or 0 for any size.
func (c *Channel) refillRoom() int64 {
	limits, _ := (*membershipHost)(c).Limits()
	if c.node.budget.HalfFree() { // no channel is near being trimmed, so an equal share would be needlessly tight
		return limits.Ceiling
	}
	return limits.Bytes
}
