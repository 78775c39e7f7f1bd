package causal_test

import (
	"testing"

	"kestrel.example/skein/internal/proto/member/causal"
)

func TestALateBundleStaysReleasedBehindOthersThatTheLogRefuses(t *testing.T) {
	m, late := newMember(t, 1<<30), solo(0)
	m.addAs(late, causal.Origin{Delayed: true, At: 10})
	m.failing = true
	m.add(solo(1), 0)
	m.add(solo(2), 0)
	m.add(solo(3), 0)
	m.add(solo(4), 0)
	if m.graph.Release(10) == nil {
		t.Fatal("the log should refuse")
	}
	if m.failing = false; m.graph.Retry() != nil || !m.has[late.ID] {
		t.Error("it waits for a second release")
	}
}
