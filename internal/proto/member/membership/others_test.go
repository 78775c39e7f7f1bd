package membership_test

import (
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/membership"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// Bob counts as replaced, since another member has answered at his address. That one has left since.
func TestAMemberWhoseAddressAnotherHasTakenIsStillAbsent(t *testing.T) {
	keys := link.Derive(link.Secure{}, wire.Secret{1})
	self, bob := keys.Member(wire.Key{1}, 1, 0), keys.Member(wire.Key{2}, 1, 700)
	for name, c := range map[string]struct {
		taker    link.MemberID
		everyone bool
	}{
		"a newcomer":           {keys.Member(wire.Key{3}, 1, 0), false},
		"Bob's second device":  {keys.Member(wire.Key{2}, 2, 700), false},
		"a copy of his folder": {keys.Member(wire.Key{2}, 1, 40_000), true},
	} {
		stored := folder.MemberList{Members: []folder.ListedMember{{Name: frame.Name{ID: bob, Tenure: frame.Replaced}}, {Name: frame.Name{ID: c.taker, Tenure: frame.Left}}}}
		k := membership.New(0, &pacetest.Sender{}, leaver{peers: []*mesh.Peer{}}, stored, membership.Identity{Stored: self, ID: self, Base: self}, false)
		if k.AbsentAmong(nil) != c.everyone {
			t.Errorf("with %s at his address, all members have answered: %v", name, !c.everyone)
		}
	}
}
