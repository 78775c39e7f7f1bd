package fleetclient_test

import (
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/member/fleetclient"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

// member has keepers, and makes no calls.
type member struct {
	fleetclient.Member
	held *holdingstest.Member
}

func (m member) Now() mono.Time                 { return 0 }
func (m member) Awake() bool                    { return true }
func (m member) ChoosingStart() bool            { return false }
func (m member) Client() *rpc.Client            { return &rpc.Client{} }
func (m member) Bundle(id wire.ID) *wire.Bundle { return m.held.Find(id) }

func newFleetClient(t *testing.T) (*holdingstest.Member, *fleetclient.Client) {
	m := holdingstest.New(t)
	return m, fleetclient.New(fleetclient.Config{Self: wire.KeyOf(m.Key), Settings: &m.Settings}, member{held: m})
}

func TestNewestMessageStandsForTheEarlierOnesUntilTheFleetIsReplaced(t *testing.T) {
	m, g := newFleetClient(t)
	first := m.Save()
	last := m.Save(first.ID)
	if g.Saved(last.ID); g.NextUnkept() != last || g.IsKept(first.ID) || g.Deadline() != mono.Never {
		t.Fatal("it does not begin with the newest")
	}
	if g.Kept(last, 0); !g.IsKept(first.ID) || g.NextUnkept() != nil || g.Deadline() != 0 {
		t.Fatal("both must be kept now, and that due to be stored")
	}
	if g.FleetReplaced(); g.IsKept(first.ID) || g.IsKept(last.ID) {
		t.Fatal("the last fleet's word still counts")
	}
}

func TestAnotherMembersMessageIsBroughtOnlyOnRequest(t *testing.T) {
	m, g := newFleetClient(t)
	b := m.Write()
	if m.Take(b); g.NextUnkept() != nil || !g.Inquire(b.ID) || g.NextUnkept().ID != b.ID {
		t.Fatal("the request changes nothing")
	}
	if g.Kept(b, 0); !g.IsKept(b.ID) || g.Inquire(b.ID) || g.Unstored() {
		t.Fatal("the answer must be remembered, and not stored")
	}
}
