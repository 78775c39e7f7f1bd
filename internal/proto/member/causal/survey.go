package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A member that waits at a missing message asks every few seconds what all its parked bundles need, and whether any of their
// messages could be delivered alone. It may wait for days, so a bundle is parsed again only once something that it needs has come.

// survey is what parsing a parked bundle has shown.
type survey struct {
	// needs holds all the cites that it waits for.
	needs []wire.ID
	// loose is true if one of its messages waits only for the rest of the bundle.
	loose bool
}

// surveyOf returns the present survey of p.
func (g *Graph) surveyOf(p *parked) *survey {
	if s := p.survey; s != nil && !s.loose && !slices.ContainsFunc(s.needs, g.log.Satisfied) {
		return s
	}
	b, s := g.parse(p), new(survey)
	for _, cite := range b.Cites {
		if g.waitsFor(b, cite) && (!p.spent || slices.Contains(b.Parents, cite)) {
			s.needs = append(s.needs, cite)
		}
	}
	s.loose = !b.Solo() && slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return g.isFree(&m) && !g.log.Has(m.ID) })
	p.survey = s
	return s
}

// isFree reports whether a message waits for none of its own deps.
func (g *Graph) isFree(m *wire.Message) bool {
	return !slices.ContainsFunc(m.Deps, func(dep wire.ID) bool { return !g.log.Satisfied(dep) })
}

// forgetSurveys follows a change that no bundle's needs would show.
func (g *Graph) forgetSurveys() {
	for _, p := range g.parked {
		p.survey = nil
	}
}

// Unpack delivers the parked messages that wait only because they came in one bundle with others.
func (g *Graph) Unpack() error {
	isLoose := func(p *parked) bool { return len(p.Messages) > 0 && !p.spent && g.surveyOf(p).loose }
	for i := range g.accounts {
		if slices.ContainsFunc(g.accounts[i].parked, isLoose) {
			return g.unpackUnder(wire.MaxHeight + 1)
		}
	}
	return nil
}
