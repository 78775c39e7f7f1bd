package policy_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// revocation holds the records around a member whom the revocation of its invite has shut out.
type revocation struct {
	channel wire.ChannelID
	owner   ed25519.PrivateKey
	seat    policy.Seat
	// shutOut is the Grant of no role that tells later members of the key.
	invite, join, lower, shutOut *record.Record
}

func newRevocation() revocation {
	r := revocation{owner: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))}
	inviteKey, member := wire.Key{1}, wire.Key{2}
	r.invite = record.Draft{Kind: record.Invite, Subject: inviteKey, Role: record.Writer}.Sign(r.channel, r.owner)
	r.join = record.Draft{Kind: record.Join, Under: r.invite.ID, Subject: member}.Sign(r.channel, r.owner, r.owner) // a State checks no signature
	r.lower = record.Draft{Kind: record.Lower, Subject: inviteKey}.Sign(r.channel, r.owner)
	r.shutOut = record.Draft{Kind: record.Grant, Subject: member}.Sign(r.channel, r.owner)
	r.seat = policy.Seat{Author: member, Under: r.invite.ID.Ref()}
	return r
}

// changesAuthor adds a record, and reports whether the app is told to judge the member's messages again.
func (r revocation) changesAuthor(s *policy.State, added *record.Record) bool {
	return slices.ContainsFunc(s.Add(added), func(changed *record.Record) bool { return changed.Subject == r.seat.Author })
}

// A node that has rejoined never gets the void Join, and its app still has the member's messages.
func TestARevocationIsAChangeForAnExceptedKeyWhoseJoinNeverComes(t *testing.T) {
	r := newRevocation()
	for i, order := range [][3]*record.Record{{r.invite, r.lower, r.shutOut}, {r.invite, r.shutOut, r.lower}, {r.shutOut, r.lower, r.invite}} {
		s := policy.New(wire.KeyOf(r.owner))
		s.Add(order[0])
		s.Add(order[1])
		if s.Revoked(r.channel, r.seat) && i != 0 {
			t.Errorf("in order %d the seat is void too early", i)
		}
		if told := r.changesAuthor(s, order[2]); !told || !s.Revoked(r.channel, r.seat) {
			t.Errorf("in order %d the app is told: %t, and the seat is void: %t", i, told, s.Revoked(r.channel, r.seat))
		}
	}
}

func TestAJoinThatOnlyALaterRevocationKeepsIsAChange(t *testing.T) {
	r := newRevocation()
	keeping := record.Draft{Kind: record.Lower, Subject: r.invite.Subject, List: []record.ID{r.join.ID}}.Sign(r.channel, r.owner)
	for _, lowers := range [][]*record.Record{{keeping}, {r.lower, keeping}} {
		s := policy.New(wire.KeyOf(r.owner))
		s.Add(r.invite)
		for _, lower := range lowers {
			s.Add(lower)
		}
		if s.Revoked(r.channel, r.seat) {
			t.Error("a seat that a revocation keeps is void")
		}
		if told, wasVoid := r.changesAuthor(s, r.join), len(lowers) > 1; told != wasVoid {
			t.Errorf("the seat was void for a time: %t, and the app is told of its Join: %t", wasVoid, told)
		}
	}
}
