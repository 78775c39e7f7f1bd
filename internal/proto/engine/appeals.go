package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// testifier is a channel as its recovery.Relay sees it.
type testifier Channel

func (t *testifier) Key() wire.Key { return t.node.Key() }

func (t *testifier) Peers() []*mesh.Peer { return (*Channel)(t).peers() }

func (t *testifier) Testimony() frame.MemberList { return t.memberList.Testimony() }

func (t *testifier) TakeTestimony(now mono.Time, f *frame.MemberList) {
	t.memberList.TakeTestimony(now, f)
}

func (t *testifier) HeldFor(author wire.Key) []wire.ID {
	return slices.Concat((*visited)(t).Heads(), t.held.LastParked(author))
}
