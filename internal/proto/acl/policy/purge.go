package policy

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// PurgeMark in a Lower's list says that its signer wants the posts erased that it voids. In a Grant's it says that the key
// is the owner's spare, and no member. It changes no verdict.
var PurgeMark = wire.PostID([]byte("skein/5 erase voided"))

// Deputies are the keys that can sign for the owner with a moderator's rank.
type Deputies struct {
	Channel wire.ChannelID
	// Node is the key of the node on which the owner acts. Spare is no node's, and only the owner can sign with it.
	Node, Spare wire.Key
}

// With returns g with deputies, which the owner needs for Restrain.
func (g Signer) With(deputies Deputies) Signer {
	g.deputies = deputies
	return g
}

// Restrain is Lower with a moderator's rank, so that it takes nothing from a moderator that the signer has not heard of.
// It drafts nothing if the key is known to be out of that reach.
//
// For the owner the node signs, if that is a moderator. Otherwise the spare key is made one for these records alone.
func (g Signer) Restrain(key wire.Key, role record.Role, keep []wire.PostID) []record.Draft {
	if node, err := g.state.Signer(g.deputies.Node); g.IsOwner() && err == nil {
		g = node
	}
	if !g.IsOwner() {
		drafts, _ := g.Lower(key, role, keep)
		return drafts
	}
	channel := g.deputies.Channel
	appointment := record.Draft{Kind: record.Grant, Subject: g.deputies.Spare, Role: record.Moderator, List: []record.ID{record.ID(PurgeMark)}}
	dismissal := record.Draft{Kind: record.Lower, Subject: g.deputies.Spare}
	drafts := Signer{state: g.state, rank: record.Moderator, Under: appointment.Sign(channel).ID}.Restrain(key, role, keep)
	if len(drafts) == 0 {
		return nil
	}
	for _, d := range drafts {
		dismissal.List = append(dismissal.List, d.Sign(channel).ID)
	}
	return append([]record.Draft{dismissal, appointment}, drafts...)
}

// Revive drafts records that add posts to the lists of a key's Lowers, and take no right to write from it.
func (g Signer) Revive(key wire.Key, posts []wire.PostID) []record.Draft {
	return split(record.Draft{Kind: record.Lower, Under: g.Under, Subject: key, Role: record.Writer}, posts)
}

func (s *State) isPurge(a *act, moderator wire.Key) bool {
	return a.mutes() && a.Lists(record.ID(PurgeMark)) && (a.grant == nil || s.signer(a) == moderator)
}

// HasPurge reports whether Purged can be true of any message.
func (s *State) HasPurge(moderator wire.Key) bool {
	return slices.ContainsFunc(s.arrived, func(a *act) bool { return s.isPurge(a, moderator) })
}

// Purged reports whether a message is void and not redacted, and its author is under a purge by a moderator or by the owner.
func (s *State) Purged(h Header, moderator wire.Key) bool {
	purges := func(a *act) bool {
		return s.isPurge(a, moderator) && s.anyPass(h.Seat, func(grant *act, _ bool) bool { return !lifts(grant, a) && s.reaches(a, h.Author, grant) })
	}
	if !slices.ContainsFunc(s.about[h.Author], purges) || s.Stands(h) || s.Redacted(h) {
		return false
	}
	role, _ := s.Role(h.Author)
	return role < record.Writer && !slices.ContainsFunc(s.about[h.Author], func(a *act) bool { return purges(a) && a.Lists(record.ID(h.Post)) })
}
