package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Bob answers a preview while he is offline. By the time that he uploads the answer, the keepers have trimmed its question.
func TestAReaderDoesNotWaitForATrimmedMessageUnderWhatItHasGonePast(t *testing.T) {
	t.Parallel()
	for name, goPast := range map[string]func(carl member){
		"by a skip": member.skip,
		"by GiveUp": func(carl member) {
			w := carl.phone.w
			carl.pause(false)
			w.within(2*time.Minute, "the report", func() bool { return len(carl.Status().Missing) > 0 })
			must(0, carl.GiveUp(w.now))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.change(func(l *fleet.List) { l.Policy.RetainBytes = 200 << 10 })
			ann, bob, carl := w.attached(1), w.attached(1), w.attached(1)
			w.reaches(5*time.Second, ann.keep("welcome"), bob, carl)
			bob.pause(true)
			carl.pause(true)
			w.run(time.Second)
			question := ann.keep("question")
			bob.previewID(question)
			answer := bob.send("answer")
			for range 3 {
				ann.bulk()
				w.run(3 * time.Second)
			}
			last := ann.keep("last")
			ann.phone.Node = nil
			goPast(carl)
			carl.pause(false)
			w.reaches(10*time.Second, last, carl)
			bob.pause(false)
			w.within(10*time.Second, "the keeping", func() bool { return bob.Kept(answer) })
			w.reaches(12*time.Second, answer, carl)
			if !slices.Contains(carl.Status().Gaps, question) {
				t.Error("the question is not reported as a gap")
			}
			messages := carl.End().Index
			ann = ann.restart()
			w.reaches(15*time.Minute, question, carl)
			if w.run(time.Minute); carl.End().Index != messages+1 {
				t.Errorf("%d messages have come with the question", carl.End().Index-messages-1)
			}
		})
	}
}

func TestASkipDropsWhatIsParkedOfItsBacklog(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	ann.bulk()
	last := ann.backlog()[69]
	for _, id := range ids[30:60] {
		bob.TakeFromSibling(wire.Key{}, [][]byte{ann.Bundle(id).Raw})
	}
	bob.phone.Tick(w.now) // a paused channel may have no timer that would start their check
	if w.run(time.Second); bob.Status().Parked == 0 {
		t.Fatal("nothing is parked")
	}
	bob.skip()
	bob.pause(false)
	w.reaches(10*time.Second, last, bob)
	if w.run(time.Minute); slices.ContainsFunc(ids, bob.Holds) || bob.Status().Parked > 0 {
		t.Errorf("skipped messages have come, or are among the %d parked ones", bob.Status().Parked)
	}
}

func TestASendDoesNotWaitForAPushedMessageThatWasSkipped(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	ann.bulk()
	ann.backlog()
	must(0, bob.NotePushed(ann.Bundle(ids[3]).Find(ids[3])))
	bob.skip()
	w.run(time.Second)
	bob.send("hello")
}
