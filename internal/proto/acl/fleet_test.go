package acl

import (
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

func TestAGrantOfNoRoleMakesNoFleet(t *testing.T) {
	state, key := policy.New(wire.Key{1}), wire.Key{2}
	add := func(d record.Draft) record.ID {
		r := d.Sign(wire.ChannelID{})
		r.Raw = append(r.Raw, make([]byte, len(record.JoinSignatures{}))...)
		state.Add(r)
		return r.ID
	}
	add(record.Draft{Kind: record.Grant, Subject: key, Role: record.None})
	add(record.Draft{Kind: record.Join, Subject: key, Under: add(record.Draft{Kind: record.Invite, Subject: wire.Key{3}, Role: record.Writer})})
	if got := titlesOf(state).of(key); got != untitled || !state.Admits(key) {
		t.Errorf("the key has the title %d", got)
	}
}
