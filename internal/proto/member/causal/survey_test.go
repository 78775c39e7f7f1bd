package causal_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
)

type countingCodec struct {
	wire.Direct
	parsed *int
}

func (c countingCodec) Parse(channel wire.ChannelID, raw []byte) (*wire.Bundle, error) {
	*c.parsed++
	return c.Direct.Parse(channel, raw)
}

func TestWaitingAtAMissingMessageParsesEachBundleOnce(t *testing.T) {
	m, parsed := newMember(t, 1<<30), 0
	m.graph = causal.New(m, countingCodec{parsed: &parsed}, wire.ChannelID{})
	missing, late := solo(0), solo(1)
	first := solo(2, late.ID)
	last := pack([]wire.ID{missing.ID}, first)
	m.add(last, 0)
	for n := range 100 {
		last = pack([]wire.ID{last.ID}, solo(3+n, missing.ID))
		m.add(last, 0)
	}
	look := func(want ...wire.ID) {
		t.Helper()
		slices.SortFunc(want, wire.ID.Compare)
		if err := m.graph.Unpack(); err != nil || !slices.Equal(m.graph.Needed(), want) {
			t.Fatalf("%v are needed: %v", m.graph.Needed(), err)
		}
	}
	for range 10 {
		look(missing.ID, late.ID)
	}
	if parsed != 101 || m.has[first.ID] {
		t.Errorf("ten looks have parsed %d bundles", parsed)
	}
	m.add(late, 0)
	if look(missing.ID); !m.has[first.ID] {
		t.Error("a message stays parked although all that it cites has come")
	}
}
