package causal

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/ranked"
)

// A parked bundle holds news if it has a message that the log lacks, and is not void. The engine asks for the oldest such bundle
// with nearly every packet. So the bundles stand in a queue by age, and each leaves it once it is found to hold none.

// news is a parked bundle's entry in that queue.
type news struct {
	ranked.Place
	of *parked
	// had counts the first messages of the bundle that the log is known to have.
	had int
}

// Before puts the oldest bundle first.
func (n *news) Before(other *news) bool { return n.of.At < other.of.At }

// ParkedSince returns when the oldest parked bundle came that holds news, or Never.
func (g *Graph) ParkedSince() mono.Time {
	for len(g.byAge) > 0 {
		oldest := g.byAge[0]
		if g.holdsNews(oldest.of) {
			return oldest.of.At
		}
		g.byAge.Remove(oldest)
	}
	return mono.Never
}

// HoldsBack reports whether a message that the log lacks has been parked since a time.
func (g *Graph) HoldsBack(since mono.Time) bool {
	return len(g.byAge) > 0 && g.byAge[0].of.At <= since && g.ParkedSince() <= since
}

func (g *Graph) holdsNews(p *parked) bool {
	if p.void {
		return false
	}
	for ids := p.messageIDs(); p.news.had < len(ids); p.news.had++ {
		if !g.log.Has(ids[p.news.had]) {
			return true
		}
	}
	return false
}

// ReviewNews must follow when the log has lost messages, since parked bundles may hold those.
func (g *Graph) ReviewNews() {
	g.forgetSurveys()
	for _, id := range ascending(g.parked) {
		p := g.parked[id]
		p.news.had = 0
		g.byAge.Set(&p.news)
	}
}
