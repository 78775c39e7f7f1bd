package feed

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/transfer"
)

type soundSessions struct{ Sessions }

func (soundSessions) Failing(session.Server) bool { return false }

func TestTheLastSliceGoesOnceToTheMirrorThatTheReaderIsToFollow(t *testing.T) {
	for _, c := range []struct{ roomy, leaf bool }{{false, false}, {true, false}, {false, true}} {
		r := NewReader(Config{Sessions: soundSessions{}})
		helper, mirror, last := &holder{helper: true}, &holder{mirror: true}, &slice{through: wire.MaxHeight}
		r.Roomy, r.Leaf, r.mirrors, r.approach.since = c.roomy, c.leaf, []*holder{mirror}, at(1)
		if first := r.holderFor(at(2), last, helper); (first == mirror) != (c.roomy || c.leaf) {
			t.Errorf("%+v: the mirror gets it: %v", c, first == mirror)
		}
		if r.holderFor(at(3), last, helper) != helper || r.holderFor(at(3), &slice{through: 100}, helper) != helper {
			t.Errorf("%+v: the mirror gets it again, or an earlier slice", c)
		}
	}
}

func TestAReadThatLacksASecondOfAFastStreamCountsAsLive(t *testing.T) {
	s := runStream(1e9, 5*time.Second)
	st, end := s.streams[0], s.log.FirstAbove(wire.MaxHeight)
	st.follows = false
	if st.plan.next = end - 10; !s.isShort(st.plan.next) || st.precedence() != transfer.Prompt {
		t.Error("a read that lacks one second counts as a backlog")
	}
	if st.plan.next = end - 40; s.isShort(st.plan.next) || st.precedence() != transfer.Bulk {
		t.Error("one that lacks four seconds does not")
	}
}
