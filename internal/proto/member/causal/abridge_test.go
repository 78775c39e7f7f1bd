package causal_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// The carrier's bundles follow a message that this member misses. The messages in them do not, and take ten times its buffer.
func TestIndependentMessagesFlowPastAMissingOne(t *testing.T) {
	m := newMember(t, 1)
	m.graph.SetRoom(1 << 20)
	write := func(size int, deps ...wire.ID) *wire.Bundle {
		return wire.Draft{Deps: deps, Payload: make([]byte, size)}.Sign(wire.ChannelID{}, author)
	}
	missing, last := write(1), write(2)
	m.add(last, 0)
	chain := []*wire.Bundle{missing}
	for i := range 200 {
		last = write(50_000, last.ID)
		b := wire.NewPacked(wire.ChannelID{}, author, []wire.ID{chain[i].ID}, []*wire.Message{&last.Messages[0]})
		chain = append(chain, b)
		m.add(b, 0)
		if err := m.graph.Unpack(); err != nil || !m.has[last.ID] {
			t.Fatalf("message %d is not delivered: %v", i, err)
		}
		if m.graph.WantsAbridging() {
			m.graph.Abridge(m.Has)
		}
	}
	if gaps := m.graph.Gaps(); m.graph.Evicted > 0 || !slices.Equal(gaps, []wire.ID{missing.ID}) || !slices.Equal(m.graph.Needed(chain[200].ID), gaps) {
		t.Fatalf("%d bundles were evicted, and the gaps are %v", m.graph.Evicted, gaps)
	}

	// No other member need have those bundles any more.
	m.opened()
	news := write(3, chain[200].ID)
	m.add(news, 0)
	m.add(missing, 0)
	if opened := m.opened(); len(opened) > 0 || !m.has[news.ID] || m.graph.Bytes() > 0 {
		t.Errorf("%v must be fetched, and %d bytes are still parked", opened, m.graph.Bytes())
	}
}
