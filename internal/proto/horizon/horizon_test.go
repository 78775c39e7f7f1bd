package horizon_test

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/horizon"
)

func newHorizon(t *testing.T) (*holdingstest.Member, *horizon.Horizon) {
	m := holdingstest.New(t)
	return m, horizon.New(m.Store, m.Graph, m.Holdings, &m.Settings, nil)
}

func TestBundleUnderALostStartWaitsForTheWaiverAndIsMarkedLate(t *testing.T) {
	m, h := newHorizon(t)
	m.Settings.Start = &folder.Start{Height: 5}
	b := m.Write()
	if _, err := h.Append(b); !errors.Is(err, horizon.ErrWaiving) || m.Holds(b.ID) {
		t.Fatalf("before the commit it gets %v", err)
	}
	m.Check(m.Store.Flush())
	m.Store.ApplyWaiver()
	_, err := h.Append(b)
	m.Check(errors.Join(err, m.Store.Flush()))
	if entry, err := m.Store.Entry(b.ID); err != nil || !entry.Late {
		t.Fatalf("its entry is late: %v, %v", entry.Late, err)
	}
}

func TestOnlyTheLatestRefetchedBundlesAreKept(t *testing.T) {
	m, h := newHorizon(t)
	var all []*wire.Bundle
	for i := range 300 {
		all = append(all, m.Write())
		h.KeepRefetched(all[i])
	}
	for i, b := range all {
		if kept := h.Refetched(b.ID) == b; kept != (i >= len(all)-256) {
			t.Fatalf("bundle %d is kept: %v", i, kept)
		}
	}
}
