package history

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A keeper may hold an ID and be unable to serve it until its operator acts. Its word then counts as a claim: no search ends
// within MissingAfter of it.

// withheldPatience is how many times longer than for a holder out of reach a member waits for such a keeper.
const withheldPatience = 10

// Unfound returns, in ascending order, up to limit IDs whose searches may soon end with no holder. Unreported ones have the first right.
func (h *History) Unfound(limit int) (ids []wire.ID) {
	for _, missing := range [...]bool{false, true} {
		for _, g := range h.list {
			if f := &g.finding; g.missing == missing && len(ids) < limit && f.Running && (f.Shortened || g.wait.Unheld >= MissingAfter/2) {
				ids = append(ids, g.id)
			}
		}
	}
	slices.SortFunc(ids, wire.ID.Compare)
	return ids
}

// Withheld takes a keeper's word that it holds some of those.
func (h *History) Withheld(now mono.Time, ids []wire.ID) {
	for _, id := range ids {
		if at, open := h.find(id); open {
			g := h.list[at]
			g.withheldUntil, g.wait.Unheld, g.swept, g.unheld = now.Add(MissingAfter), 0, false, false
		}
	}
}
