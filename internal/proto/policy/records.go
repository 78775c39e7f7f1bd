package policy

import (
	"bytes"
	"iter"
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
	if a == nil || s.held.at(r.ID) != nil {
		return Prospect{}, false
	}
	signer := s.signer(a)
	listed := slices.ContainsFunc(s.about.at(signer), func(lower *act) bool { return lower.lowers() && lower.Lists(r.ID) })
	return Prospect{signer, s.judge(a), a.grant != nil && s.signed[signer]+len(r.Raw) > quota && !listed}, true
}

// Record returns a record that is held, or nil.
func (s *State) Record(id record.ID) *record.Record {
	if a := s.held.at(id); a != nil {
		return a.Record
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
	}
}

// Standing returns the records of a tier that stand, in ascending order. The slice is valid until the next Add.
func (s *State) Standing(tier record.Tier) []*record.Record { return s.standing[tier] }

// Papers returns the records about a key, and in turn about their signers, in ascending order.
// They are all that it takes to judge the key's messages.
func (s *State) Papers(key wire.Key) []*record.Record { return s.withSigners(s.about.at(key)) }

// Redactions is Papers for the Redacts that name a post.
func (s *State) Redactions(post wire.PostID) []*record.Record {
	return s.withSigners(s.redacts[record.ID(post)])
}

func (s *State) withSigners(acts []*act) (papers []*record.Record) {
	seen := map[wire.Key]bool{s.owner: true}
	for acts = slices.Clone(acts); len(acts) > 0; acts = acts[1:] {
		papers = append(papers, acts[0].Record)
		if signer := s.signer(acts[0]); !seen[signer] {
			seen[signer], acts = true, append(acts, s.about.at(signer)...)
		}
	}
	slices.SortFunc(papers, byID)
	return slices.Compact(papers)
}

// Sponsors returns the signers of a key's passes.
func (s *State) Sponsors(key wire.Key) (sponsors []wire.Key) {
	for _, pass := range s.about.at(key) {
		if pass.confers() != nil && pass.grant != nil {
			sponsors = append(sponsors, s.signer(pass))
		}
	}
	return sponsors
}

// IsInvite reports whether key is an invite's.
func (s *State) IsInvite(key wire.Key) bool {
	return slices.ContainsFunc(s.about.at(key), func(a *act) bool { return a.Kind == record.Invite })
}

// Grants returns the bytes of the records that lead from the owner to the first one about a key, which must have one.
func (s *State) Grants(key wire.Key) (chain [][]byte) {
	for a := s.about.at(key)[0]; a != nil; a = a.grant {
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
	for key := range s.about.own {
		if role, under := s.Role(key); role > record.None {
			m := Member{Key: key, Role: role}
			if grant := s.held.at(under); grant.Kind == record.Invite {
				m.Invite = grant.Subject
			}
			members = append(members, m)
		}
	}
	return sorted(members)
}

// Invites returns the keys of the invites that still admit, in order, with the roles that they give.
func (s *State) Invites() (invites []Member) {
	for _, r := range slices.Concat(s.standing[:record.OfJoins]...) {
		if r.Kind == record.Invite && s.roleFor(r.Subject, s.held.at(r.ID), nil) == r.Role {
			invites = append(invites, Member{Key: r.Subject, Role: r.Role})
		}
	}
	return sorted(invites)
}

// Move returns the one that counts, or nil.
func (s *State) Move() (latest *record.Record) {
	for _, r := range slices.Concat(s.standing[:record.OfJoins]...) {
		if r.Kind == record.Move && (latest == nil || r.Edition > latest.Edition) {
			latest = r
		}
	}
	return latest
}
