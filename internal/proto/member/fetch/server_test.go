package fetch_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

func TestEarlyRequestIsAnsweredOnceWhenItsBundleComes(t *testing.T) {
	var out pacetest.Sender
	b, asker, impatient := chain(1, 10)[0], mesh.NewPeer(0, roundTrip), mesh.NewPeer(1, roundTrip)
	s, want := fetch.NewServer(&out, bundleStoreOf(), new(piece.Cutter)), frame.Want{ID: b.ID, Most: 8, Patience: roundTrip}
	s.Want(0, asker, want)
	s.Want(0, asker, want)
	want.Patience = time.Millisecond
	s.Want(0, impatient, want)
	served := s.Obtained(mono.Time(roundTrip/2), b, nil)
	if sent := out.Take(); len(sent) != 1 || sent[0].To != asker || !slices.Equal(served, []*mesh.Peer{asker}) {
		t.Errorf("%d frames were sent, to %v", len(sent), served)
	}
}

func TestNeighbourThatAsksForEverythingRanksWithHistory(t *testing.T) {
	var out pacetest.Sender
	bundles, greedy, modest := chain(100, 5000), mesh.NewPeer(0, roundTrip), mesh.NewPeer(1, roundTrip)
	s := fetch.NewServer(&out, bundleStoreOf(bundles...), new(piece.Cutter))
	for _, b := range bundles {
		s.Want(0, greedy, frame.Want{ID: b.ID, Most: 8, Patience: roundTrip})
	}
	if sent := out.Take(); sent[0].Class != pace.Answer || sent[len(sent)/4].Class != pace.History {
		t.Error("only its first answers should go ahead of relaying")
	}
	if s.Want(0, modest, frame.Want{ID: bundles[0].ID, Most: 2, Patience: roundTrip}); len(out.Frames) != 2 || out.Frames[0].Class != pace.Answer {
		t.Error("another should get as many pieces as it asked for, at once:", out.Frames)
	}
}

func TestAskerThatHoldsPiecesOfALongerFormIsSentTheWholeBundle(t *testing.T) {
	var out pacetest.Sender
	b := chain(1, 2000)[0]
	want := frame.Want{ID: b.ID, Flags: frame.WantStriped, Most: 32, Patience: roundTrip}
	for index := range 20 {
		want.Have = want.Have.With(index)
	}
	fetch.NewServer(&out, bundleStoreOf(b), new(piece.Cutter)).Want(0, mesh.NewPeer(0, roundTrip), want)
	if need := (piece.Shape{Size: len(b.Raw), Striped: true}).K(); len(out.Frames) != need {
		t.Errorf("it was sent %d pieces, and needs %d", len(out.Frames), need)
	}
}

func TestALongQueueHoldsEachBundleOnce(t *testing.T) {
	var out pacetest.Sender
	out.Waits[pace.Answer] = 5 * roundTrip
	bundles := chain(2, 10)
	s := fetch.NewServer(&out, bundleStoreOf(bundles...), new(piece.Cutter))
	for slot, c := range []struct {
		at     time.Duration
		bundle int
		reply  frame.Kind
	}{{0, 0, frame.KindAnswer}, {roundTrip, 0, frame.KindDecline}, {roundTrip, 1, frame.KindAnswer}, {5 * roundTrip, 0, frame.KindAnswer}} {
		s.Want(mono.Time(c.at), mesh.NewPeer(slot, roundTrip), frame.Want{ID: bundles[c.bundle].ID, Most: 1, Patience: time.Second})
		if got := frame.Kind(out.Take()[0].Data[0]); got != c.reply {
			t.Errorf("request %d got a frame of kind %d, want %d", slot, got, c.reply)
		}
	}
}

func TestAnAskerIsNotRefusedForItsOwnQueuedAnswer(t *testing.T) {
	var out pacetest.Sender
	out.Waits[pace.Answer] = 5 * roundTrip
	b, asker := chain(1, 10)[0], mesh.NewPeer(0, roundTrip)
	s := fetch.NewServer(&out, bundleStoreOf(b), new(piece.Cutter))
	for stamp := range frame.Stamp(2) {
		s.Want(0, asker, frame.Want{ID: b.ID, Stamp: stamp, Most: 1, Patience: time.Second})
		if got := frame.Kind(out.Take()[0].Data[0]); got != frame.KindAnswer {
			t.Errorf("request %d got a frame of kind %d", stamp, got)
		}
	}
}

func TestANeighbourThatAskedInVainIsToldOnceWhenTheBundleComes(t *testing.T) {
	for after, offers := range map[time.Duration]int{3 * time.Second: 1, time.Minute: 0} {
		var out pacetest.Sender
		b, asker, gone := chain(1, 10)[0], mesh.NewPeer(0, roundTrip), mesh.NewPeer(1, roundTrip)
		s := fetch.NewServer(&out, bundleStoreOf(), new(piece.Cutter))
		for stamp, from := range []*mesh.Peer{asker, asker, gone} {
			s.Want(0, from, frame.Want{ID: b.ID, Stamp: frame.Stamp(stamp), Most: 8, Patience: roundTrip})
		}
		s.Down(gone)
		served := s.Obtained(mono.Time(after), b, nil)
		sent := out.Take()
		if len(served) > 0 || len(sent) != offers || offers > 0 && (sent[0].To != asker || frame.Kind(sent[0].Data[0]) != frame.KindHave) {
			t.Errorf("after %v it sends %v, want %d offers", after, sent, offers)
		}
	}
}
