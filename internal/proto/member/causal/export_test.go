package causal

// Shrink lowers the buffer's bound to about so many bytes.
func (g *Graph) Shrink(bytes int) { g.limit = min(1, float64(bytes)/maxBytes) }

// KeepsRoom reports whether the buffer has its maps.
func (g *Graph) KeepsRoom() bool { return g.parked != nil }
