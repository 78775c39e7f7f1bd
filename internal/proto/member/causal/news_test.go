package causal_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
)

func TestQuestionsOfEachPacketDoNotGrowWithWhatIsParked(t *testing.T) {
	m, gap := newMember(t, 1<<30), solo(0)
	last := gap
	for n := range 3000 {
		// The older half of the chain holds only messages that have come another way.
		message := solo(1 + n)
		if n < 1500 {
			m.add(message, 0)
		}
		last = pack([]wire.ID{last.ID}, message)
		m.addAs(last, causal.Origin{At: mono.Time(1 + n)})
	}
	m.graph.ParkedSince()
	m.asked = 0
	gaps, since := m.graph.Gaps(), m.graph.ParkedSince()
	if !slices.Equal(gaps, []wire.ID{gap.ID}) || since != 1501 || m.graph.HoldsBack(1500) || !m.graph.HoldsBack(1501) || m.asked > 2 {
		t.Errorf("with %d look-ups, the gaps are %v and news has waited since %d", m.asked, gaps, since)
	}
}

func TestAParkedMessageIsNewsAgainOnceTheLogHasLostIt(t *testing.T) {
	m, message := newMember(t, 1<<30), solo(1)
	m.add(message, 0)
	m.addAs(pack([]wire.ID{solo(0).ID}, message), causal.Origin{At: 7})
	before := m.graph.ParkedSince()
	delete(m.has, message.ID)
	m.graph.ReviewNews()
	if after := m.graph.ParkedSince(); before != mono.Never || after != 7 {
		t.Errorf("news has waited since %d, and after the loss since %d", before, after)
	}
}
