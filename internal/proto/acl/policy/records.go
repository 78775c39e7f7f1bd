package policy

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// quota is the bytes of records that a member stores for one moderator or invite: about 90,000 joins.
const quota = 16 << 20

// Prospect is what would become of a record if it were added.
type Prospect struct {
	Signer wire.Key
	Stands bool
	// OverQuota is true if its signer has had its share, and no Lower lists it.
	OverQuota bool
}

// Consider returns a record's prospect, or false if Add would ignore it.
func (s *State) Consider(r *record.Record) (Prospect, bool) {
	a := s.root(r)
	if a == nil || s.Has(r.ID) {
		return Prospect{}, false
	}
	signer := s.signer(a)
	listed := slices.ContainsFunc(s.about[signer], func(lower *act) bool { return lower.lowers() && lower.Lists(r.ID) })
	return Prospect{signer, s.judge(a.grant, &r.ID), a.grant != nil && s.signed[signer]+len(r.Raw) > quota && !listed}, true
}

// CheckQuota fails if members would refuse some of the records that a moderator is about to sign.
func (s *State) CheckQuota(records []*record.Record) error {
	added := map[wire.Key]int{}
	for _, r := range records {
		if a := s.root(r); a != nil && a.grant != nil {
			signer := s.signer(a)
			if added[signer] += len(r.Raw); s.signed[signer]+added[signer] > quota {
				return fmt.Errorf("%w: members store no more than %d MiB of a moderator's records, so it takes another moderator or the owner", ErrForbidden, quota>>20)
			}
		}
	}
	return nil
}

// Has reports whether a record is held.
func (s *State) Has(id record.ID) bool { return s.held[id] != nil || s.joins.find(id) != nil }

// Record returns a record that is held, or nil.
func (s *State) Record(id record.ID) *record.Record {
	if a := s.held[id]; a != nil {
		return a.Record
	}
	if j := s.joins.find(id); j != nil {
		return j.record()
	}
	return nil
}

// All yields every record, each after its grant.
func (s *State) All() iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		for _, a := range s.arrived {
			if !yield(a.Record) {
				return
			}
		}
		for j := range s.joins.all() {
			if (s.shared == nil || s.shared.joins.find(j.id) == nil) && !yield(j.record()) {
				return
			}
		}
	}
}

// Standing returns the IDs of a tier's records that stand, in ascending order. The slice is valid until the next Add.
func (s *State) Standing(tier record.Tier) []record.ID {
	if tier == record.OfJoins {
		return s.joins.standingIDs()
	}
	return record.IDsOf(s.standing[tier])
}

// Joins returns how many joins stand.
func (s *State) Joins() int { return s.joins.count }

// Credentials returns the records about a key, and in turn about their signers, in ascending order.
// They are all that it takes to judge the key's messages.
func (s *State) Credentials(key wire.Key) []*record.Record { return s.withSigners(s.actsAbout(key)) }

func (s *State) actsAbout(key wire.Key) []*act {
	acts := slices.Clip(s.about[key])
	for _, j := range s.joins.of(key) {
		acts = append(acts, &act{j.record(), j.grant, j.stands})
	}
	return acts
}

// Redactions is Credentials for the Redacts that name a post.
func (s *State) Redactions(post wire.PostID) []*record.Record {
	return s.withSigners(s.redacts[record.ID(post)])
}

func (s *State) withSigners(acts []*act) (credentials []*record.Record) {
	seen := map[wire.Key]bool{s.owner: true}
	for acts = slices.Clone(acts); len(acts) > 0; acts = acts[1:] {
		credentials = append(credentials, acts[0].Record)
		if signer := s.signer(acts[0]); !seen[signer] {
			seen[signer], acts = true, append(acts, s.actsAbout(signer)...)
		}
	}
	slices.SortFunc(credentials, byID)
	return slices.CompactFunc(credentials, func(a, b *record.Record) bool { return a.ID == b.ID })
}

// Without returns a state that judges one message as if the records that omit picks had not come.
func (s *State) Without(h Header, omit func(*record.Record) bool) *State {
	credentials := slices.DeleteFunc(slices.Concat(s.Credentials(h.Author), s.Redactions(h.Post)), omit)
	slices.SortStableFunc(credentials, func(a, b *record.Record) int { return cmp.Compare(a.Tier(), b.Tier()) })
	without := New(s.owner)
	for _, r := range credentials {
		without.Add(r)
	}
	return without
}

// Sponsors returns the signers of a key's passes.
func (s *State) Sponsors(key wire.Key) (sponsors []wire.Key) {
	for _, pass := range s.actsAbout(key) {
		if (pass.Kind == record.Grant || pass.Kind == record.Join) && pass.grant != nil {
			sponsors = append(sponsors, s.signer(pass))
		}
	}
	return sponsors
}

// IsInvite reports whether key is an invite's.
func (s *State) IsInvite(key wire.Key) bool {
	return slices.ContainsFunc(s.about[key], func(a *act) bool { return a.Kind == record.Invite })
}

// Grants returns the bytes of the records that lead from the owner to the first one about a key, which must have one.
func (s *State) Grants(key wire.Key) (chain [][]byte) {
	for a := s.about[key][0]; a != nil; a = a.grant {
		chain = slices.Insert(chain, 0, a.Raw)
	}
	return chain
}

// Member is a key that has a role.
type Member struct {
	Key  wire.Key
	Role record.Role
	// Invite is the key of the invite that gave the role, or zero.
	Invite wire.Key
}

func sorted(members []Member) []Member {
	slices.SortFunc(members, func(a, b Member) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return members
}

// Members returns them in the order of their keys.
func (s *State) Members() (members []Member) {
	for _, key := range s.subjects() {
		if role, under := s.Role(key); role > record.None {
			m := Member{Key: key, Role: role}
			if grant := s.held[under]; grant.Kind == record.Invite {
				m.Invite = grant.Subject
			}
			members = append(members, m)
		}
	}
	return slices.Compact(sorted(members))
}

// Banned returns the keys that were once admitted and have no role now, in order.
func (s *State) Banned() (banned []Member) {
	for _, key := range s.subjects() {
		for grant := range s.passes(key) {
			if !s.Admits(key) && !grant.Lists(record.ID(PurgeMark)) {
				banned = append(banned, Member{Key: key})
			}
			break
		}
	}
	return slices.Compact(sorted(banned))
}

// subjects returns the keys that records are about, in no order, and some twice.
func (s *State) subjects() []wire.Key {
	keys := slices.Collect(maps.Keys(s.about))
	for j := range s.joins.all() {
		keys = append(keys, j.subject)
	}
	return keys
}

// Invites returns the keys of the invites that still admit, in order, with the roles that they give.
func (s *State) Invites() (invites []Member) {
	for _, r := range slices.Concat(s.standing[:]...) {
		if r.Kind == record.Invite && s.roleFor(r.Subject, s.held[r.ID], nil) == r.Role {
			invites = append(invites, Member{Key: r.Subject, Role: r.Role})
		}
	}
	return sorted(invites)
}

// Move returns the one that counts, or nil.
func (s *State) Move() (latest *record.Record) {
	for _, r := range slices.Concat(s.standing[:]...) {
		if r.Kind == record.Move && (latest == nil || r.Edition > latest.Edition) {
			latest = r
		}
	}
	return latest
}

// HasMove reports whether one of that edition is held, if only a void one.
func (s *State) HasMove(edition uint64) bool {
	return slices.ContainsFunc(s.arrived, func(a *act) bool { return a.Kind == record.Move && a.Edition == edition })
}
