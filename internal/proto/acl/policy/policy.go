// Package policy says what the records of an owned channel mean: who has which role, which messages stand, and which
// are to be erased. All of it is a function of the set of records, whatever their order. It reads no log, height or
// clock, and takes signatures as checked. docs/owned.md has the rules.
package policy

import (
	"iter"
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
	owner  wire.Key
	joins  joins
	shared *Shared
	// held has the other records, which the fields below index.
	held map[record.ID]*act
	// arrived holds them in the order of their coming, so each follows its grant.
	arrived []*act
	// about holds those with a subject, and redacts the Redacts by each ID in their lists.
	about   map[wire.Key][]*act
	redacts map[record.ID][]*act
	// standing holds the records that stand, in ascending order.
	standing [record.OfJoins][]*record.Record
	// signed is the bytes of records, joins too, that each key has signed.
	signed map[wire.Key]int
}

// New returns the state of a channel with no records.
func New(owner wire.Key) *State {
	return &State{
		owner: owner, held: map[record.ID]*act{}, about: map[wire.Key][]*act{}, redacts: map[record.ID][]*act{}, signed: map[wire.Key]int{},
		joins: joins{byID: map[byte][]*join{}, bySubject: map[byte][]*join{}},
	}
}

// root returns r as an act, or nil if its grant is not held or does not allow it.
func (s *State) root(r *record.Record) *act {
	a := &act{Record: r, grant: s.held[r.Under]}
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

// judge reports whether a record under a grant stands, given the earlier tiers. Its own tier cannot matter: one moderator's Lower reaches
// another only after a demotion, whose list has settled each of that one's records already.
func (s *State) judge(grant *act, id *record.ID) bool {
	return grant == nil || grant.stands && s.roleFor(grant.Subject, grant, id) == grant.Role
}

// Add adds a record, unless it is held or does not lead to the owner. It returns the records by which a message may now
// be judged differently. A pass that arrives void, or after its ban, is one: the app may have read its messages before the folder lost them.
func (s *State) Add(r *record.Record) (changed []*record.Record) {
	a := s.root(r)
	if a == nil || s.Has(r.ID) {
		return nil
	}
	if s.signed[s.signer(a)] += len(r.Raw); r.Kind == record.Join {
		j := &join{grant: a.grant, id: r.ID, subject: r.Subject, signatures: r.JoinSignatures()}
		s.joins.add(j)
		if s.joins.setStands(j, s.judge(j.grant, &j.id)) && !s.mutedUnder(r.Subject, j.grant) && !s.leftOut(j) {
			return nil
		}
		return []*record.Record{r}
	}
	s.held[r.ID], s.arrived = a, append(s.arrived, a)
	if r.Kind == record.Redact {
		for _, id := range r.List {
			s.redacts[id] = append(s.redacts[id], a)
		}
	} else if r.Kind != record.Move {
		s.about[r.Subject] = append(s.about[r.Subject], a)
	}
	if stands := s.rejudge(a); r.Kind == record.Grant && (!stands || s.mutedUnder(r.Subject, a)) {
		return []*record.Record{r}
	}
	if !a.stands {
		return nil
	}
	changed = s.exceptedBy(a)
	if r.Kind != record.Lower && r.Kind != record.Redact {
		return changed
	}
	changed = append(changed, r)
	for _, redact := range s.redacts[r.ID] { // it may have overtaken the demotion that it names
		changed = append(changed, redact.Record)
	}
	if s.signed[r.Subject] == 0 {
		return changed
	}
	for _, later := range s.arrived {
		if later.Tier() > r.Tier() && s.rejudge(later) {
			changed = append(changed, later.Record)
		}
	}
	for j := range s.joins.all() {
		if s.joins.setStands(j, s.judge(j.grant, &j.id)) {
			changed = append(changed, j.record())
		}
	}
	return changed
}

// mutedUnder reports whether a Lower takes from a key the right to write that a grant gives.
func (s *State) mutedUnder(key wire.Key, grant *act) bool {
	return grant.Role >= record.Writer && s.roleFor(key, grant, nil) < record.Writer
}

// rejudge reports whether a has begun or ceased to stand.
func (s *State) rejudge(a *act) bool {
	if s.judge(a.grant, &a.ID) == a.stands {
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
	role := grant.Role
	for _, lower := range s.about[key] {
		if lower.lowers() && lower.Role < role && !lifts(grant, lower) && s.reaches(lower, key, grant) && (deed == nil || !s.keeps(key, *deed, lower.rank())) {
			role = lower.Role
		}
	}
	return role
}

// keeps reports whether one of a key's posts or records is excepted from its Lowers of a rank.
func (s *State) keeps(key wire.Key, deed record.ID, rank record.Role) bool {
	return slices.ContainsFunc(s.about[key], func(a *act) bool { return a.lowers() && a.rank() >= rank && a.Lists(deed) })
}

// lifts reports whether a grant was given in spite of a Lower.
func lifts(grant, lower *act) bool { return grant.rank() >= lower.rank() && grant.Lists(lower.ID) }

// reaches reports whether a Lower or a Redact outranks key under a grant. A moderator reaches a former moderator only by
// naming the demotion, so that no record lies in wait for one.
func (s *State) reaches(a *act, key wire.Key, grant *act) bool {
	return a.rank() > grant.Role || slices.ContainsFunc(s.about[key], func(demotion *act) bool {
		return demotion.lowers() && demotion.rank() == record.Owner && !lifts(grant, demotion) && a.Lists(demotion.ID)
	})
}

// passes yields the grant that each of a key's passes lets it act under, and whether that pass stands.
func (s *State) passes(key wire.Key) iter.Seq2[*act, bool] {
	return func(yield func(*act, bool) bool) {
		for _, a := range s.about[key] {
			if a.Kind == record.Grant && !yield(a, a.stands) {
				return
			}
		}
		for _, j := range s.joins.of(key) {
			if !yield(j.grant, j.stands) {
				return
			}
		}
	}
}

// Role returns a key's role now, and the grant that its next act should name.
func (s *State) Role(key wire.Key) (role record.Role, under record.ID) {
	for grant, stands := range s.passes(key) {
		if stands {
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
func (s *State) Knows(key wire.Key) bool { return len(s.about[key])+len(s.joins.of(key)) > 0 }

// Rejoined reports whether a key has a join beside another record.
func (s *State) Rejoined(key wire.Key) bool {
	joins := len(s.joins.of(key))
	return joins > 0 && joins+len(s.about[key]) > 1
}

// Bars reports whether a key is known and has no role.
func (s *State) Bars(key wire.Key) bool { return s.Knows(key) && !s.Admits(key) }
