package acllog_test

import (
	"crypto/ed25519"
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

func TestAGrantThatOnlyOneFileHasCountsAsStoredOnlyAfterARewrite(t *testing.T) {
	for _, rewritten := range []bool{false, true} {
		d, self, earlier := newDesk(), wire.Key{7}, wire.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, 31), 1)))
		grant := func(key wire.Key) *record.Record {
			return record.Draft{Kind: record.Grant, Subject: key, Role: record.Writer}.Sign(wire.ChannelID{}, owner)
		}
		seat := func(key wire.Key) policy.Seat { return policy.Seat{Author: key, Under: grant(key).ID.Ref()} }
		d.Take(grant(earlier), false)
		d.write(0, nil)
		if d.Take(grant(self), false); rewritten {
			d.Rewrite()
		}
		d.write(0, nil)
		d.files.Size, d.files.Durable = 0, 1
		d.restart()
		if role, _ := d.OwnRole(self); role == record.Writer || d.HasStoredPass(seat(self)) || !d.HasStoredPass(seat(earlier)) {
			t.Errorf("before the rewrite the member has role %d, and the two passes are stored: %t, %t", role, d.HasStoredPass(seat(self)), d.HasStoredPass(seat(earlier)))
		}
		d.write(0, nil)
		if role, _ := d.OwnRole(self); role != record.Writer || !d.HasStoredPass(seat(self)) {
			t.Errorf("after the rewrite the member has role %d", role)
		}
	}
}
