package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

func TestAMessageStaysKeptOnceTheKeepersPassALaterGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	greeting := bob.keep("hello")
	w.run(time.Minute)
	question, _ := ann.halfSend()
	bob.giveUp(question)
	if bob.blinkUntilKept(bob.send("lunch?")); !bob.Kept(greeting) {
		t.Error("the greeting is kept no more")
	}
}

func TestKeptIsStoredWhenThePhoneSleeps(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("one")
	id := ann.keep("two")
	ann.phone.Sleep(w.now)
	w.run(200 * time.Millisecond)
	if ann = ann.restart(); !ann.Kept(id) {
		t.Error("the kill has undone it")
	}
}

func TestARegainedMessageStaysKeptOverARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("one")
	w.run(time.Minute)
	older := ann.phone.disk.Clone()
	id := ann.keep("two")
	ann.phone.disk, ann.phone.cutOff = older, true
	ann = ann.restart()
	ann.send("another two") // the chain forks, so the folder takes a new mark
	w.run(time.Second)
	ann.phone.cutOff = false
	w.run(time.Minute)
	ann.AskKept(w.now, id)
	w.within(5*time.Second, "the receipts", func() bool { return ann.Kept(id) })
	w.run(10 * time.Second)
	if ann = ann.restart(); !ann.Kept(id) {
		t.Error("the restart has undone it")
	}
}

func TestKeptEndsOnceAMemberLearnsOfALoss(t *testing.T) {
	t.Parallel()
	for _, looks := range []bool{false, true} {
		w := newWorld(t)
		ann := w.attached(1)
		id := ann.keep("hello")
		w.run(time.Second)
		ann.phone.Sleep(w.now)
		for _, k := range w.keepers {
			k.wipe()
		}
		w.run(8 * time.Second)
		for _, k := range w.keepers {
			k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
		}
		if w.run(3 * time.Second); looks {
			if ann.blink(); ann.Kept(id) {
				t.Error("it is kept by keepers that do not have the channel")
			}
		}
		if must(0, ann.attach(w.pass(fleet.Admission{Account: "app"}))); ann.Kept(id) {
			t.Error("it is kept by keepers that have begun anew")
		}
		ann.phone.Wake(w.now)
		w.within(5*time.Second, "the keeping", func() bool { return ann.Kept(id) && w.holders(1, id) >= 2 })
	}
}
