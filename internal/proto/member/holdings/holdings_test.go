package holdings_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

const second = mono.Time(time.Second)

func TestParkedBundleIsHeldButSatisfiesNoCite(t *testing.T) {
	m := holdingstest.New(t)
	question := m.Write()
	answer := m.Write(question.ID)
	if m.Take(answer); !m.Holds(answer.ID) || m.Find(answer.ID) == nil || m.Satisfied(answer.ID) || m.Holds(question.ID) {
		t.Fatal("the answer must be held and found, and still be waited for")
	}
	if m.Take(question); !m.Settled(answer.ID) {
		t.Fatal("the answer has not followed its question")
	}
}

func TestMessagesOfAnOutageAreLoggedLateAndShownOncePublished(t *testing.T) {
	m := holdingstest.New(t)
	heard := m.Write()
	m.Take(heard)
	first := m.Save(heard.ID)
	last := m.Save(first.ID)
	m.Withhold(second, true, m.Take)
	m.Withhold(3*second, false, m.Take)
	if m.Withhold(5*second, true, m.Take); m.Holds(first.ID) {
		t.Fatal("two short outages count as a long one")
	}
	m.Withhold(8*second, true, m.Take)
	if !m.Store.Durable(last.ID) || m.Shown(first.ID) || m.Top() != heard.ID.Height || len(m.PublishedHeads()) > 0 {
		t.Fatalf("after a long outage it shows the top %d and the heads %v", m.Top(), m.PublishedHeads())
	}
	if !m.Delivered(m.Write(first.ID)) || !m.Shown(first.ID) || m.Shown(last.ID) {
		t.Fatal("an answer to the first message must release that one alone")
	}
}

func TestNewcomerFromNowShowsNothingUntilItsStartHasFailed(t *testing.T) {
	m := holdingstest.New(t)
	m.Settings.FromNow = true
	hello := m.Save()
	if m.Take(hello); m.Settled(hello.ID) || len(m.PublishedHeads()) > 0 {
		t.Fatal("its message is shown before it has a start")
	}
	if m.StopHolding(); !m.Settled(hello.ID) {
		t.Fatal("its message is still withheld")
	}
}

func TestLeaverAwaitsNothingThatOnlyItHad(t *testing.T) {
	m := holdingstest.New(t)
	heard := m.Write()
	m.Take(heard)
	m.Take(m.Save(heard.ID))
	former := m.Former(holdings.Departure{Self: wire.KeyOf(m.Key)})
	if !slices.Equal(former.Awaited, []wire.ID{heard.ID}) || !former.Dropped || former.GoneUnder != 0 {
		t.Fatalf("it keeps %+v", former)
	}
	if former = m.Former(holdings.Departure{Self: wire.KeyOf(m.Key), LastCopy: true}); former.GoneUnder != 3 {
		t.Fatalf("the last copy takes the heights under %d with it", former.GoneUnder)
	}
}
