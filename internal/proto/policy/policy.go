// Package policy says what the records of an owned channel mean: who has which role, which messages stand, and which
// are to be erased. All of it is a function of the set of records, whatever their order. It reads no log, height or
// clock, and takes signatures as checked. docs/owned.md has the rules.
package policy

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// act is a record that leads to the owner.
type act struct {
	*record.Record
	// grant is the record that Under names, or nil for the owner.
	grant  *act
	stands bool
}

// State is a set of records, and their meaning. It only grows.
type State struct {
	owner wire.Key
	held  layers[record.ID, *act]
	// arrived holds them in the order of their coming, so each follows its grant.
	arrived []*act
	// about holds those with a subject, and redacts the Redacts by each ID in their lists.
	about   layers[wire.Key, []*act]
	redacts map[record.ID][]*act
	// standing holds the records that stand, in ascending order.
	standing [record.Tiers][]*record.Record
	// signed is the bytes of records that each key has signed.
	signed map[wire.Key]int
}

// New returns the state of a channel with no records.
func New(owner wire.Key) *State {
	s := &State{owner: owner, redacts: map[record.ID][]*act{}, signed: map[wire.Key]int{}}
	s.held.own, s.about.own = map[record.ID]*act{}, map[wire.Key][]*act{}
	return s
}

// Share gives a new state the grants and joins of another, if any, without a copy. They stand for good, and All and
// Members leave them out. So it suits only a simulation in which nobody moderates.
func (s *State) Share(base *State) {
	if base != nil {
		s.held.shared, s.about.shared, s.signed = base.held.own, base.about.own, maps.Clone(base.signed)
		for tier, records := range base.standing {
			s.standing[tier] = slices.Clip(records)
		}
	}
}

// layers is a map on top of one that other states read too.
type layers[K comparable, V any] struct{ own, shared map[K]V }

func (l layers[K, V]) at(key K) V {
	if value, ok := l.own[key]; ok {
		return value
	}
	return l.shared[key]
}

// root returns r as an act, or nil if its grant is not held or does not allow it.
func (s *State) root(r *record.Record) *act {
	a := &act{Record: r, grant: s.held.at(r.Under)}
	var allowed bool
	switch r.Tier() {
	case record.OfOwner:
		allowed = true
	case record.OfModerators:
		allowed = a.grant != nil && a.grant.Kind == record.Grant && a.grant.Role == record.Moderator
	default:
		allowed = a.grant != nil && a.grant.Kind == record.Invite
	}
	if !allowed || r.Role >= a.rank() || r.Kind == record.Invite && r.Role > record.Writer {
		return nil
	}
	return a
}

// rank is that of the signer of a record other than a Join.
func (a *act) rank() record.Role {
	if a.grant == nil {
		return record.Owner
	}
	return record.Moderator
}

func (s *State) signer(a *act) wire.Key {
	if a.grant == nil {
		return s.owner
	}
	return a.grant.Subject
}

// judge reports whether a stands, given the earlier tiers. Its own tier cannot matter: one moderator's Lower reaches
// another only after a demotion, whose list has settled each of that one's records already.
func (s *State) judge(a *act) bool {
	return a.grant == nil || a.grant.stands && s.roleFor(a.grant.Subject, a.grant, &a.ID) == a.grant.Role
}

// Add adds a record, unless it is held or does not lead to the owner. It returns the records by which a message that
// had its pass before may now be judged differently.
func (s *State) Add(r *record.Record) (changed []*record.Record) {
	a := s.root(r)
	if a == nil || s.held.at(r.ID) != nil {
		return nil
	}
	s.held.own[r.ID], s.arrived = a, append(s.arrived, a)
	s.signed[s.signer(a)] += len(r.Raw)
	if r.Kind == record.Redact {
		for _, id := range r.List {
			s.redacts[id] = append(s.redacts[id], a)
		}
	} else if r.Kind != record.Move {
		s.about.own[r.Subject] = append(slices.Clip(s.about.at(r.Subject)), a)
	}
	if !s.rejudge(a) || r.Kind != record.Lower && r.Kind != record.Redact {
		return nil
	}
	changed = []*record.Record{r}
	for _, redact := range s.redacts[r.ID] { // it may have overtaken the demotion that it names
		changed = append(changed, redact.Record)
	}
	if s.signed[r.Subject] == 0 {
		return changed
	}
	for tier := r.Tier() + 1; tier < record.Tiers; tier++ {
		for _, later := range s.arrived {
			if later.Tier() == tier && s.rejudge(later) {
				changed = append(changed, later.Record)
			}
		}
	}
	return changed
}

// rejudge reports whether a has begun or ceased to stand.
func (s *State) rejudge(a *act) bool {
	if s.judge(a) == a.stands {
		return false
	}
	standing := &s.standing[a.Tier()]
	at, _ := slices.BinarySearchFunc(*standing, a.Record, byID)
	if a.stands = !a.stands; a.stands {
		*standing = slices.Insert(*standing, at, a.Record)
	} else {
		*standing = slices.Delete(*standing, at, at+1)
	}
	return true
}

func byID(a, b *record.Record) int { return a.ID.Compare(b.ID) }

func (a *act) lowers() bool { return a.Kind == record.Lower && a.stands }

// roleFor returns the role that a grant gives key for one post or record, or with nil for a new one.
func (s *State) roleFor(key wire.Key, grant *act, deed *record.ID) record.Role {
	role, about := grant.Role, s.about.at(key)
	for _, lower := range about {
		keeps := func(other *act) bool { return other.lowers() && other.rank() >= lower.rank() && other.Lists(*deed) }
		if lower.lowers() && lower.Role < role && !lifts(grant, lower) && s.reaches(lower, key, grant) && (deed == nil || !slices.ContainsFunc(about, keeps)) {
			role = lower.Role
		}
	}
	return role
}

// lifts reports whether a grant was given in spite of a Lower.
func lifts(grant, lower *act) bool { return grant.rank() >= lower.rank() && grant.Lists(lower.ID) }

// reaches reports whether a Lower or a Redact outranks key under a grant. A moderator reaches a former moderator only by
// naming the demotion, so that no record lies in wait for one.
func (s *State) reaches(a *act, key wire.Key, grant *act) bool {
	return a.rank() > grant.Role || slices.ContainsFunc(s.about.at(key), func(demotion *act) bool {
		return demotion.lowers() && demotion.rank() == record.Owner && !lifts(grant, demotion) && a.Lists(demotion.ID)
	})
}

// confers returns the grant under which a lets its subject act, or nil if a is no pass.
func (a *act) confers() *act {
	switch a.Kind {
	case record.Grant:
		return a
	case record.Join:
		return a.grant
	}
	return nil
}

// Role returns a key's role now, and the grant that its next act should name.
func (s *State) Role(key wire.Key) (role record.Role, under record.ID) {
	for _, pass := range s.about.at(key) {
		if grant := pass.confers(); grant != nil && pass.stands {
			if r := s.roleFor(key, grant, nil); r > role || r == role && grant.ID.Compare(under) < 0 {
				role, under = r, grant.ID
			}
		}
	}
	return role, under
}

// Admits reports whether a key has a role.
func (s *State) Admits(key wire.Key) bool {
	role, _ := s.Role(key)
	return role > record.None
}

// Knows reports whether any record is about a key.
func (s *State) Knows(key wire.Key) bool { return len(s.about.at(key)) > 0 }

// Bars reports whether a key is known and has no role.
func (s *State) Bars(key wire.Key) bool { return s.Knows(key) && !s.Admits(key) }
