package acl

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// fleetMark, in a Grant's list, says that its subject is the channel's fleet. No record has such an ID.
var fleetMark = record.ID([]byte("skein/5 keeps it all"))

// title is how plainly the records say that a key with a role is the channel's fleet.
type title uint8

const (
	// untitled is a key that has only joined, which anybody with an invite can do.
	untitled title = iota
	// granted is one with a Grant like a member's.
	granted
	// presumed is one with the Grant that nodes signed for a fleet before there was a mark: a reader's that came with no
	// Lower and lifts none. A member is made a reader only together with a Lower, or after one.
	presumed
	marked
)

// titles judges keys by one state.
type titles struct {
	*policy.State
	standing [record.OfJoins][]record.ID
}

func titlesOf(s *policy.State) titles {
	return titles{s, [...][]record.ID{s.Standing(record.OfOwner), s.Standing(record.OfModerators)}}
}

func (t titles) of(key wire.Key) (best title) {
	if !t.Admits(key) {
		return untitled
	}
	about := slices.DeleteFunc(t.Credentials(key), func(r *record.Record) bool {
		if r.Subject != key || r.Kind == record.Join {
			return true
		}
		_, stands := slices.BinarySearchFunc(t.standing[r.Tier()], r.ID, record.ID.Compare)
		return !stands
	})
	for _, grant := range about {
		// A Lower lists the Grants that came before it.
		notLater := func(r *record.Record) bool { return r.Kind == record.Lower && !r.Lists(grant.ID) }
		switch {
		case grant.Kind != record.Grant || grant.Role == record.None:
		case grant.Lists(fleetMark):
			return marked
		case grant.Role == record.Reader && len(grant.List) == 0 && !slices.ContainsFunc(about, notLater):
			best = presumed
		default:
			best = max(best, granted)
		}
	}
	return best
}

// exceeded reports whether some key is presumed or marked, with a better title than that.
func (t titles) exceeded(own title) bool {
	for r := range t.All() {
		if own == marked || r.Kind == record.Join { // joins come last
			break
		}
		if r.Kind == record.Grant && (r.Lists(fleetMark) || own < presumed) && t.of(r.Subject) > max(own, granted) {
			return true
		}
	}
	return false
}

// MayKeep reports whether a fleet may be given the channel's messages: a moderator has chosen it, and no other more plainly.
// For a familiar one, which the member has stored or whose keepers its invite names, any standing Grant will do.
func (g *Guard) MayKeep(key wire.Key, familiar bool) bool {
	if g == nil {
		return true
	}
	t := titlesOf(g.aclLog.State)
	own := t.of(key)
	return (own > granted || own == granted && familiar) && !t.exceeded(own)
}

// NamesOtherFleet reports whether a moderator has attached another fleet than that, and not that one too.
func (g *Guard) NamesOtherFleet(key wire.Key) bool {
	if g == nil {
		return false
	}
	t := titlesOf(g.aclLog.State)
	return t.exceeded(max(t.of(key), presumed))
}

// RulesOutFleet reports whether the member has been up to date, and its records name no fleet.
func (g *Guard) RulesOutFleet() bool {
	return g != nil && !g.config.Settings.Joining && !titlesOf(g.aclLog.State).exceeded(granted)
}

// FleetGrant returns what drafts the Grant that makes a key the channel's fleet, unless it has one.
func (g *Guard) FleetGrant(key wire.Key) func(policy.Signer) ([]record.Draft, error) {
	return func(s policy.Signer) ([]record.Draft, error) {
		if titlesOf(g.aclLog.State).of(key) == marked {
			return nil, nil
		}
		drafts, err := s.Grant(key, record.Reader)
		for i := range drafts {
			drafts[i].List = append(drafts[i].List, fleetMark)
		}
		return drafts, err
	}
}
