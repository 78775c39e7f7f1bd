package watermark_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

func newWatermark(t *testing.T) (*holdingstest.Member, *watermark.Watermark) {
	m := holdingstest.New(t)
	return m, watermark.New(m.Store, m.Graph, m.Holdings, &m.Settings, nil, func() int64 { return m.Settings.RetainBytes })
}

func TestBundleUnderALostStartWaitsForTheSkipMarkerAndIsMarkedLate(t *testing.T) {
	m, h := newWatermark(t)
	m.Settings.Start = &folder.Start{Height: 5}
	b := m.Write()
	if _, err := h.Append(b); !errors.Is(err, watermark.ErrSkipping) || m.Holds(b.ID) {
		t.Fatalf("before the commit it gets %v", err)
	}
	m.Check(m.Store.Flush())
	m.Store.ApplySkipMarker()
	_, err := h.Append(b)
	m.Check(errors.Join(err, m.Store.Flush()))
	if entry, err := m.Store.Entry(b.ID); err != nil || !entry.Late {
		t.Fatalf("its entry is late: %v, %v", entry.Late, err)
	}
}

func TestOnlyTheLatestRefetchedBundlesAreKept(t *testing.T) {
	m, h := newWatermark(t)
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

// Its author was behind, so it lies under what the log had long before the join.
func TestAMemberThatHasLatelyGivenUpALowMessageVouchesForNoEarlierJoin(t *testing.T) {
	m, steady := holdingstest.New(t), time.Second
	var err error
	m.Store, err = store.Open(m.Disk, "dated", store.Options{
		Channel: m.Channel, Wall: func() time.Time { return time.Unix(2e9, 0).Add(steady) }, Steady: func() time.Duration { return steady },
	})
	m.Check(err)
	h := watermark.New(m.Store, nil, nil, &m.Settings, nil, func() int64 { return m.Settings.RetainBytes })
	for range 5 {
		m.Check(m.Store.AppendExactly(m.Write(m.Store.Heads()...)))
	}
	m.Store.AddSkipMarker(store.SkipMarker{Gaps: []wire.ID{{Height: 2}}, Floor: 3})
	m.Check(m.Store.Flush())
	steady += time.Hour
	if _, known, _ := h.EndAsOf(time.Time{}, time.Minute, m.Store.End()); !known {
		t.Fatal("without the gap it does not vouch")
	}
	m.Store.ApplySkipMarker()
	if _, known, _ := h.EndAsOf(time.Time{}, time.Minute, m.Store.End()); known {
		t.Fatal("it passes its gap on as history from before the join")
	}
}

func TestAGiveUpUnderTheStartIsNotToldAsTrimming(t *testing.T) {
	m, h := newWatermark(t)
	id := wire.ID{Height: 2}
	m.Store.AddSkipMarker(store.SkipMarker{Gaps: []wire.ID{id}, Reason: store.Unspread, Start: 20, Floor: 20})
	m.Check(m.Store.Flush())
	m.Store.ApplySkipMarker()
	if got := h.Stance(id, false, nil); got != frame.Passed {
		t.Fatalf("its stance is %d", got)
	}
}

func TestAVisitDoesNotFetchPastTheEndOfAStretch(t *testing.T) {
	m, h := newWatermark(t)
	end := []wire.ID{m.Write().ID}
	m.Check(m.Graph.Add(m.Write(end...), causal.Origin{}))
	if got := h.Gaps(); !slices.Equal(got, end) {
		t.Fatalf("the parked bundle waits for %v", got)
	}
	m.Store.AddSkipMarker(store.SkipMarker{Gaps: end, Cited: end})
	if got := h.Gaps(); len(got) > 0 {
		t.Fatalf("while the next gap is being stored, a visit would fetch %v", got)
	}
}

// The skip's cut covers the message by its height, and does not name it.
func TestASingleGapUnderASkipBringsNoRunOfItsAuthor(t *testing.T) {
	m, h := newWatermark(t)
	cited := m.Write(m.Write().ID)
	var covered cut.Cut
	covered.Add(cited.Chain(), 100)
	m.Store.AddSkipMarker(store.SkipMarker{Reason: store.SkippedAhead, Gaps: []wire.ID{{Height: 100}}, Cut: covered, Floor: 101, SkipUnder: 101})
	m.Store.AddSkipMarker(store.SkipMarker{Reason: store.Unspread, Gaps: []wire.ID{cited.ID}})
	m.Check(m.Store.Flush())
	m.Store.ApplySkipMarker()
	m.Store.ApplySkipMarker()
	if !h.Wants(cited.ID).Sought() || !h.IgnoresCites(cited) {
		t.Fatal("it is not fetched, or not alone")
	}
}
