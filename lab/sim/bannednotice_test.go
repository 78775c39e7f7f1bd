package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/unmet"
)

// newOwnedUnseenPost is newUnseenPost in an owned channel, whose invite makes writers.
func newOwnedUnseenPost(t *testing.T) unseenPost {
	s := newStory(t, setting{noLoss: true})
	owner := s.plan.OwnerKey(0)
	s.invite.Owned = &record.Ownership{Owner: wire.KeyOf(owner), Seed: [32]byte{1}}
	s.invite.Owned.Grants = [][]byte{record.Draft{Kind: record.Invite, Subject: s.invite.Owned.Key(), Role: record.Writer}.Sign(storySecret.Channel(), owner).Raw}
	return newUnseenPost(s)
}

// The writers stand for a changed client: they are banned, and leave a notice of a message that no member has.
func TestABannedMembersNoticeDelaysNoSync(t *testing.T) {
	t.Parallel()
	u := newOwnedUnseenPost(t)
	u.cut(u.server)
	for _, p := range u.writers {
		ban := func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(p.node.Key(), record.None, nil) }
		u.server.do(func() {
			u.server.channel.Moderate(u.server.clock, u.plan.OwnerKey(0), ban, func(err error) { u.expect(err == nil, "the ban is saved: %v", err) })
		})
	}
	u.write((*person).kill)
	u.heal()
	u.wait(time.Minute)
	u.bob.wake()
	u.within(20*time.Second, "Bob's Sync ends", u.bob.sync())
	unmet.Bound(t, u.bob.channel.IsWitness(u.bob.clock), "a Sync beside a server should end by neighbours, and a banned member's notice has it end by nobody")
}

// So it will not do to heed only the notices of keys that are known to have a role.
func TestTheNoticeOfANewcomerWhomNobodyElseKnowsCounts(t *testing.T) {
	t.Parallel()
	u := newOwnedUnseenPost(t)
	u.cut(u.server)
	u.writers = append([]*person{u.join()}, u.writers...)
	u.write((*person).sleep)
	u.heal()
	u.wait(5 * time.Second)
	u.expectNoVouching((*person).wake)
}
