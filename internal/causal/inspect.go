package causal

// HasMessages is Messages() > 0, without the sort that counting takes.
func (g *Graph) HasMessages() bool {
	for _, p := range g.parked {
		if len(p.bundle.Messages) > 0 {
			return true
		}
	}
	return false
}
