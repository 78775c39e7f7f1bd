package handover_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func TestMessageIsLeftToACrewOnlyWhileThatAnswers(t *testing.T) {
	a := newAuthor()
	first, second := a.write(10), a.write(10)
	if a.run(0); a.AwaitsCrew(a.now, first.ID) {
		t.Error("before any answer")
	}
	a.Answer(a.now, frame.Ack{Prefix: first.ID.Prefix(), Outcome: frame.Published})
	if a.AwaitsCrew(a.now, first.ID) || !a.AwaitsCrew(a.now, second.ID) {
		t.Error("not just the unpublished message awaits the crew")
	}
	if a.AwaitsCrew(a.now.Add(10*time.Second), second.ID) {
		t.Error("after a long silence")
	}
}

func TestAuthorIsReturningUntilWhatItWroteWhileBehindIsPublished(t *testing.T) {
	a := newAuthor()
	returning := func() bool {
		a.view.Progress = frame.Progress{}
		a.Tick(a.now, &a.view)
		r := wire.NewReader(a.out.Take()[0].Data[1:])
		return frame.ReadHand(&r).Returning
	}
	a.view.Far = true
	old := a.write(10)
	returning()
	a.view.Far = false
	if a.write(10); !returning() {
		t.Error("not while the old message waits")
	}
	a.Answer(a.now, frame.Ack{Prefix: old.ID.Prefix(), Outcome: frame.Published, Credit: frame.Credit{Window: 1000}})
	if a.write(10); returning() {
		t.Error("still, once that is published")
	}
}

func TestAFollowerWhoseKeepersFailIsNotReturning(t *testing.T) {
	for _, follows := range []bool{false, true} {
		a := newAuthor()
		crew := a.view.Crew
		a.view.Crew, a.view.Held, a.view.Follows = nil, true, follows
		a.write(10)
		a.run(time.Second)
		a.view.Crew, a.view.Held = crew, false
		a.Tick(a.now, &a.view)
		r := wire.NewReader(a.out.Take()[0].Data[1:])
		if returning := frame.ReadHand(&r).Returning; returning == follows {
			t.Errorf("it follows: %v, and is returning: %v", follows, returning)
		}
	}
}

func TestAuthorPublishesAllItselfWhileLargeMessagesAreFrequent(t *testing.T) {
	for apart, wantsCrew := range map[time.Duration]bool{trip: false, 10 * trip: true} {
		a := newAuthor()
		for range 2 {
			a.run(apart)
			a.write(2 * frame.MaxHanded)
			a.run(0)
		}
		a.write(10)
		if a.run(trip); (len(a.handed[0]) > 0) != wantsCrew {
			t.Errorf("with large messages %v apart, the carrier got %d copies of the next", apart, len(a.handed[0]))
		}
	}
}
