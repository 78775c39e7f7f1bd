package mesh

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

// Anchors join only the members that have the same guide. Members may differ in which introducers they can reach,
// and in what DNS tells them. So the eldest member at a guide asks every other introducer for the members that
// registered there before it, and keeps links to them. That joins its tree of anchors to the others. Members that have
// gone stay registered for an hour, so one that finds no anchor among its seniors does the same.

// surveyAsks is how many rosters in a row may fail to lead to a link with every senior in them.
const surveyAsks = 6

// survey is what the eldest member has learnt from an introducer that is not its guide.
type survey struct {
	// seniors are those of the last roster who may be awake.
	seniors []link.MemberID
	// named is true if it named any, awake or not.
	named   bool
	rosters int
	askAt   mono.Time
}

// surveys reports whether this member is the eldest at its guide, of those that answer.
func (r *rendezvous) surveys() bool {
	if !r.eldest && !r.adrift {
		return false
	}
	guide := r.guide()
	return guide != nil && guide.rank == r.rank
}

// surveyNeeds reports whether the survey needs a registration with v. A member that has met nobody stays listed
// everywhere, so that the next member's survey finds it.
func (g *Group) surveyNeeds(v *visit) bool {
	r := &g.rendezvous
	return r.surveys() && (v.survey.rosters == 0 || v.survey.named || r.lonely && g.links() == 0)
}

// wantsMore reports whether the survey should ask for a roster at askAt. Seniors that sleep will not dial
// this member when they wake, so it goes on until it has a link to one.
func (s *survey) wantsMore(g *Group) bool {
	unlinked := func(id link.MemberID) bool { return g.linkTo(id) == nil }
	linked := func(id link.MemberID) bool { return g.joinedTo(id) != nil }
	return s.rosters == 0 || s.rosters < surveyAsks && slices.ContainsFunc(s.seniors, unlinked) || s.named && !slices.ContainsFunc(s.seniors, linked)
}

// surveyedAt returns the introducer whose survey named the member, or nil.
func (r *rendezvous) surveyedAt(id link.MemberID) *visit {
	for i := range r.visits {
		if v := &r.visits[i]; (r.eldest || r.adrift) && v.usable() && slices.Contains(v.survey.seniors, id) {
			return v
		}
	}
	return nil
}

func (g *Group) receiveSurvey(now mono.Time, v *visit, answer *introducer.Answer) {
	s := &v.survey
	if now.Sub(s.askAt) > maxPause {
		s.rosters = 0
	}
	// A member sends a spare introducer few keep-alives, so one that is silent there may well be awake.
	seniors, _ := answer.Awake(func(c link.Contact) bool { return s.rosters < relayAfter || g.linkTo(c.ID) != nil })
	s.seniors, s.named = s.seniors[:0], len(answer.Seniors) > 0
	for _, c := range seniors {
		s.seniors = append(s.seniors, c.ID)
		if g.linkTo(c.ID) != nil {
			continue
		}
		if c.Reach.Meets(g.node.self.reach) {
			g.dial(now, c, intent{purpose: link.Connect, rounds: helloRounds, cold: true, call: true})
		}
		if s.rosters >= relayAfter {
			g.dial(now, link.Contact{ID: c.ID, Addr: v.addr}, intent{purpose: link.Connect, rounds: helloRounds, relay: true})
		}
	}
	s.askAt = now.Add(g.node.about(rosterPause << (s.rosters / 2)))
	if s.rosters = min(s.rosters+1, surveyAsks); s.rosters == surveyAsks || len(seniors) == 0 {
		s.askAt = g.node.keepAliveAt
	}
}
