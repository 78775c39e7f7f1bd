package membership_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/membership"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// leaver is a member whose neighbours never answer.
type leaver struct {
	membership.Member
	peers []*mesh.Peer
}

func (l leaver) Peers() []*mesh.Peer      { return l.peers }
func (leaver) Lost() []link.Contact       { return nil }
func (leaver) Registered() []link.Contact { return nil }
func (leaver) Save(folder.MemberList)     {}
func (leaver) Sending() bool              { return false }
func (leaver) Mending() bool              { return false }

// slowUplink takes 60 ms for each frame.
type slowUplink struct {
	pacetest.Sender
	queued int
}

func (u *slowUplink) Send(mono.Time, *mesh.Peer, pace.Terms, []byte) { u.queued++ }

func (u *slowUplink) Wait(mono.Time, pace.Class) time.Duration {
	return time.Duration(u.queued) * 60 * time.Millisecond
}

func TestLeaverQueuesNoMoreMemberListsThanItsUplinkTakes(t *testing.T) {
	var member leaver
	for slot := range 16 {
		member.peers = append(member.peers, mesh.NewPeer(slot, 400*time.Millisecond))
	}
	var uplink slowUplink
	keeper := membership.New(0, &uplink, member, folder.MemberList{}, membership.Identity{Stored: 1, ID: 1}, true)
	for range 3 {
		uplink.queued = 0
		if keeper.Tick(keeper.Deadline()); uplink.queued != 2 {
			t.Fatalf("it queued %d rolls, want 2", uplink.queued)
		}
	}
}

func (leaver) AskIntroducers()         {}
func (leaver) AwaitsIntroducers() bool { return false }
