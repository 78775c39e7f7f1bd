package introsync_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/introsync"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// member has one neighbour.
type member struct {
	*introsync.Notifier
	out      pacetest.Sender
	link     *mesh.Peer
	settings folder.Settings
	wall     time.Time
}

func newMember() *member {
	m := &member{link: mesh.NewPeer(0, time.Millisecond), wall: time.Unix(1e9, 0)}
	m.Notifier = introsync.New(&m.out, m, &m.settings)
	return m
}

func (m *member) Peers() []*mesh.Peer { return []*mesh.Peer{m.link} }
func (m *member) Wall() time.Time     { return m.wall }
func (m *member) Touch()              {}

func (m *member) Move(to frame.Move) error {
	m.settings.Move = to
	m.Tell(0)
	return nil
}

func (m *member) moveTo(host string) {
	_ = m.Move(frame.Move{Edition: m.NextEdition(rand.New(rand.NewPCG(1, 1))), List: []string{host}})
}

func (m *member) deliver(now mono.Time, to *member) {
	for _, f := range m.out.Take() {
		r := wire.NewReader(f.Data)
		to.Receive(now, frame.Kind(r.Byte()), to.link, &r)
	}
}

// exchange runs m's next tick, and brings back the answer.
func (m *member) exchange(other *member) {
	now := m.Deadline()
	m.Tick(now)
	m.deliver(now, other)
	other.deliver(now, m)
}

func TestMoveIsToldUntilTheNeighbourHasIt(t *testing.T) {
	ann, bob := newMember(), newMember()
	if ann.Tell(0); ann.Deadline() != mono.Never {
		t.Fatal("a channel that has never moved has a timer")
	}
	ann.moveTo("new.example:1")
	ann.Tick(0)
	ann.out.Take() // lost
	if ann.exchange(bob); !slices.Equal(bob.settings.Move.List, ann.settings.Move.List) {
		t.Fatalf("bob has %v", bob.settings.Move)
	}
	if ann.Tick(ann.Deadline()); len(ann.out.Frames) > 0 || ann.Deadline() != mono.Never {
		t.Fatal("ann goes on telling him")
	}
}

func TestWrongClockIsFollowedADayAtATimeAndCanBeOverruled(t *testing.T) {
	ann, bob := newMember(), newMember()
	ann.wall = ann.wall.AddDate(10, 0, 0)
	ann.moveTo("wrong.example:1")
	if ann.exchange(bob); bob.settings.Move.Edition == 0 || bob.settings.Move.Edition >= ann.settings.Move.Edition {
		t.Fatalf("bob has edition %d, and ann %d", bob.settings.Move.Edition, ann.settings.Move.Edition)
	}
	if bob.moveTo("right.example:1"); bob.settings.Move.Edition <= ann.settings.Move.Edition {
		t.Fatal("bob's later move loses")
	}
}

func TestOwnedChannelIgnoresANeighboursMove(t *testing.T) {
	ann, bob := newMember(), newMember()
	bob.settings.Owned = &record.Ownership{}
	ann.moveTo("new.example:1")
	if ann.exchange(bob); bob.settings.Move.Edition != 0 {
		t.Fatal("bob has followed")
	}
}
