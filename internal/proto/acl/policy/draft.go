package policy

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// ErrForbidden means that a role does not allow a call.
var ErrForbidden = errors.New("not allowed")

// ErrUnknownInvite means that a key is not known as an invite's, or is a member's.
var ErrUnknownInvite = errors.New("this node knows no invite with that key")

// ErrRank is the ErrForbidden of a call against a key that the signer does not outrank.
var ErrRank = fmt.Errorf("%w: only the owner can appoint a moderator or act against another, and nobody can become the owner", ErrForbidden)

// Signer drafts the records of the owner or of one moderator, from what the state holds.
type Signer struct {
	state *State
	rank  record.Role
	// Under is the grant that its records name.
	Under    record.ID
	deputies Deputies
}

// State returns the records that it drafts from.
func (g Signer) State() *State { return g.state }

// IsOwner reports whether it is the owner.
func (g Signer) IsOwner() bool { return g.rank == record.Owner }

// Signer returns a key as a signer, or ErrForbidden.
func (s *State) Signer(key wire.Key) (Signer, error) {
	if key == s.owner {
		return Signer{state: s, rank: record.Owner}, nil
	}
	role, under := s.Role(key)
	if role < record.Moderator {
		return Signer{}, fmt.Errorf("%w: only a moderator or the channel's owner can do that", ErrForbidden)
	}
	return Signer{state: s, rank: role, Under: under}, nil
}

// Invite drafts the record that lets a key admit members.
func (g Signer) Invite(key wire.Key, role record.Role) ([]record.Draft, error) {
	if role != record.Reader && role != record.Writer {
		return nil, fmt.Errorf("%w: an invite makes a writer or a reader", ErrForbidden)
	}
	return []record.Draft{{Kind: record.Invite, Under: g.Under, Subject: key, Role: role}}, nil
}

// SetRole drafts the records that give a key a role. If that cannot write, only the posts in keep go on standing.
func (g Signer) SetRole(key wire.Key, role record.Role, keep []wire.PostID) ([]record.Draft, error) {
	present, _ := g.state.Role(key)
	switch err := g.mayGive(key, role); {
	case err != nil:
		return nil, err
	case role > present && role == record.Reader && !slices.ContainsFunc(g.state.about[key], (*act).mutes):
		// The key may be writing under a join that the signer has yet to see.
		grant, err := g.Grant(key, role)
		return append(g.lower(key, role, keep, nil), grant...), err
	case role > present:
		return g.Grant(key, role)
	case role == present && role >= record.Writer:
		return nil, nil
	}
	return g.lower(key, role, keep, nil), nil
}

// Lower is SetRole that never raises a key.
func (g Signer) Lower(key wire.Key, role record.Role, keep []wire.PostID) ([]record.Draft, error) {
	if err := g.mayGive(key, role); err != nil {
		return nil, err
	}
	return g.lower(key, role, keep, nil), nil
}

func (g Signer) mayGive(key wire.Key, role record.Role) error {
	if present, _ := g.state.Role(key); max(present, role) >= g.rank || key == g.state.owner {
		return ErrRank
	}
	if role < record.Writer && g.state.onlyInvite(key) { // that would shut out those whose joins the signer lacks
		return fmt.Errorf("%w: that is the key of an invite, which can only be revoked", ErrForbidden)
	}
	return nil
}

// onlyInvite reports whether a key is an invite's and no member's. A moderator can call any key an invite's.
func (s *State) onlyInvite(key wire.Key) bool {
	for range s.passes(key) {
		return false
	}
	return s.IsInvite(key)
}

// MustKeep reports whether an earlier Lower has put one of a key's posts or records out of the reach of the signer's.
func (g Signer) MustKeep(key wire.Key, deed record.ID) bool { return g.state.keeps(key, deed, g.rank) }

// Outlasts reports how a key would keep a role if a revocation left it out: by a join that an earlier one has kept,
// or otherwise, by a grant or another invite.
func (g Signer) Outlasts(key, invite wire.Key) (kept, otherwise bool) {
	var admitted bool
	for grant, stands := range g.state.passes(key) {
		if stands && grant.Subject != invite {
			otherwise, admitted = true, admitted || g.state.roleFor(key, grant, nil) > record.None
		}
	}
	kept = slices.ContainsFunc(g.state.joins.of(key), func(j *join) bool {
		return j.stands && j.grant.Subject == invite && g.MustKeep(invite, j.id) && g.state.roleFor(key, j.grant, nil) > record.None
	})
	return kept, otherwise && (admitted || kept)
}

func (a *act) mutes() bool { return a.lowers() && a.Role < record.Writer }

// Grant drafts the record that gives a key at least a role, which must be below the signer's.
func (g Signer) Grant(key wire.Key, role record.Role) ([]record.Draft, error) {
	d := record.Draft{Kind: record.Grant, Under: g.Under, Subject: key, Role: role}
	for _, a := range g.state.about[key] {
		switch {
		case !a.lowers():
		case a.rank() > g.rank && a.Role < role:
			return nil, fmt.Errorf("%w: the owner has at some time lowered that key, so a moderator cannot raise it, even after its own ban; ask the owner to give the role back", ErrForbidden)
		case a.rank() > role: // a moderator's grant travels in invites, so it names no more than it must
			d.List = append(d.List, a.ID)
		}
	}
	return []record.Draft{d}, nil
}

// Revoke drafts the records that close an invite. The members that are known to have used it stay, but for those in except.
func (g Signer) Revoke(invite wire.Key, except []wire.Key) ([]record.Draft, error) {
	if !g.state.onlyInvite(invite) { // revoking a member's key would ban it
		return nil, ErrUnknownInvite
	}
	return g.lower(invite, record.None, nil, except), nil
}

func (g Signer) lower(key wire.Key, role record.Role, keep []wire.PostID, except []wire.Key) []record.Draft {
	d := record.Draft{Kind: record.Lower, Under: g.Under, Subject: key, Role: role, List: g.demotions(key)}
	for _, a := range g.state.about[key] {
		if a.Kind == record.Grant && a.stands { // or a second ban could be the very record that this grant has lifted
			d.List = append(d.List, a.ID)
		}
	}
	excepted := map[wire.Key]bool{}
	for _, key := range except {
		excepted[key] = true
	}
	keep = slices.Clip(keep)
	for _, a := range g.state.arrived {
		if a.stands && g.state.signer(a) == key && !excepted[a.Subject] && a.Edition < math.MaxInt64 {
			keep = append(keep, wire.PostID(a.ID))
		}
	}
	for j := range g.state.joins.all() {
		if j.stands && j.grant.Subject == key && !excepted[j.subject] {
			keep = append(keep, wire.PostID(j.id))
		}
	}
	if len(keep) == 0 {
		return []record.Draft{d}
	}
	return splitLower(d, keep)
}

// Redact drafts the records that erase posts. Seats are those of the posts' messages, as far as the caller knows them.
func (g Signer) Redact(posts []wire.PostID, seats []Seat) ([]record.Draft, error) {
	d := record.Draft{Kind: record.Redact, Under: g.Under}
	for _, r := range g.state.standing[record.OfOwner] {
		if r.Kind == record.Grant && r.Role == record.Moderator {
			d.List = append(d.List, g.demotions(r.Subject)...)
		}
	}
	slices.SortFunc(d.List, record.ID.Compare)
	trial := &act{Record: &record.Record{Draft: d}, grant: g.state.held[g.Under]}
	for _, seat := range seats {
		if role, _ := g.state.Role(seat.Author); g.state.spares(trial, seat) || role >= g.rank && seat.Author != g.state.signer(trial) {
			return nil, ErrRank
		}
	}
	return split(d, posts), nil
}

// Move drafts the record that replaces the channel's introducers. Its edition is at least now, in Unix milliseconds,
// so that it beats an earlier one that the signer has missed.
func (g Signer) Move(now uint64, introducers []string) ([]record.Draft, error) {
	d := record.Draft{Kind: record.Move, Under: g.Under, Edition: max(now, 1), Introducers: introducers}
	if last := g.state.Move(); last != nil {
		if d.Edition = max(now, last.Edition+1); d.Edition <= last.Edition {
			return nil, fmt.Errorf("%w: a moderator has used up the editions of the introducers, and must be demoted first", ErrForbidden)
		}
	}
	return []record.Draft{d}, nil
}

// demotions returns the owner's Lowers of a key, which a moderator must name to reach it.
func (g Signer) demotions(key wire.Key) (ids []record.ID) {
	for _, a := range g.state.about[key] {
		if a.lowers() && a.rank() > g.rank {
			ids = append(ids, a.ID)
		}
	}
	return ids
}

// split returns as many copies of d as it takes to add posts to their lists. The same posts give the same records.
func split(d record.Draft, posts []wire.PostID) (drafts []record.Draft) {
	posts = slices.Compact(slices.SortedFunc(slices.Values(posts), func(a, b wire.PostID) int { return record.ID(a).Compare(record.ID(b)) }))
	for chunk := range slices.Chunk(posts, max(1, record.MaxList-len(d.List))) {
		part := d
		part.List = slices.Clone(d.List)
		for _, post := range chunk {
			part.List = append(part.List, record.ID(post))
		}
		drafts = append(drafts, part)
	}
	return drafts
}
