package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
)

func TestDrawnOwnedSeedsWithKeepers(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}, 401, *seeds/6) // in 402 the fleet's Grant becomes void
}

func TestDrawnOwnedSeeds(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Owned: true, MockCiphers: true}, 40_001, *seeds/3)
}

// crowdOf returns the records of a channel that so many have joined by one invite, which may then have been revoked.
func crowdOf(count int, channel wire.ChannelID, owner ed25519.PrivateKey, o *record.Ownership, first []ed25519.PrivateKey, revoked bool) folder.Records {
	book := acllog.Open(channel, wire.Direct{}, policy.New(o.Owner), o.Records(channel), folder.Records{})
	revocation := record.Draft{Kind: record.Lower, Subject: o.Key()}
	for i := range count {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(i)))
		if i < len(first) {
			key = first[i]
		}
		join := o.Join(channel, key)
		book.Add(join)
		revocation.List = append(revocation.List, join.ID)
	}
	if revoked {
		book.Add(revocation.Sign(channel, owner))
	}
	return book.Begin(store.Position{}, 1, nil).Records
}

func TestNewcomerReadsLongBeforeItHasTheListOf20000(t *testing.T) {
	t.Parallel()
	for revoked, bound := range map[bool]time.Duration{false: 3 * time.Second, true: 6 * time.Second} {
		t.Run(fmt.Sprint("revoked ", revoked), func(t *testing.T) {
			t.Parallel()
			s, channel := newStory(t, setting{phones: 15}), storySecret.Channel()
			owner := s.plan.OwnerKey(0)
			invite := func(seed byte) *record.Ownership {
				o := &record.Ownership{Owner: wire.KeyOf(owner), Seed: [32]byte{seed}}
				o.Grants = [][]byte{record.Draft{Kind: record.Invite, Subject: o.Key(), Role: record.Writer}.Sign(channel, owner).Raw}
				return o
			}
			s.invite.Owned = invite(1)
			var keys []ed25519.PrivateKey
			for range 10 {
				keys = append(keys, ed25519.NewKeyFromSeed(s.newcomer().keySeed[:]))
			}
			records, regulars := crowdOf(20_000, channel, owner, s.invite.Owned, keys, revoked), slices.Clone(s.people)
			for _, p := range regulars {
				p.restart()
				p.kill()
				_, err := records.Save(p.disk, channel)
				s.expect(err == nil, "the records are stored: %v", err)
				p.restart()
			}
			s.wait(5 * time.Second)
			s.chatter(50, regulars...)
			s.wait(3 * time.Second)

			s.invite.Owned, s.invite.FromNow = invite(2), true
			var waits []time.Duration
			for range 5 {
				p := s.join()
				waits = append(waits, s.within(time.Minute, "the newcomer reads", func() bool { return p.position.Index > 0 }))
			}
			slices.Sort(waits)
			s.expect(waits[2] <= bound, "the median of %v is within %v", waits, bound)
			s.hush()
			whole := s.within(5*time.Minute, "the last has the whole list", func() bool {
				state, _ := s.people[14].channel.Policy()
				return len(state.Standing(record.OfJoins)) == 20_005
			})
			t.Log("first reads after", waits, "and the whole list after", whole)
		})
	}
}

// In the first a try follows a void one. In the second, a sync of one segment was credited to another.
func TestSeedsThatTheJudgeOnceMisread(t *testing.T) {
	t.Parallel()
	t.Run("void", func(t *testing.T) {
		trySeed(t, Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}, 1870)
	})
	t.Run("segment", func(t *testing.T) { trySeed(t, Drawing{Size: 1, Keepers: true, MockCiphers: true}, 46732460) })
}
