package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

// Bob has joined from now, and attaches the fleet while Ann is away. The keepers pass her question on his word alone.
func TestANewcomerWaitsForHistoryThatKeepersHavePassedForALateJoiner(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.join(1)
	question := ann.send("question")
	for range 3 {
		w.run(5 * time.Second)
		ann.send("small talk")
	}
	w.run(time.Minute)
	bob := fleetClientOf(ann, engine.Settings{FromNow: true})
	answer := ann.send("answer")
	w.reaches(10*time.Second, answer, bob)
	ann.phone.Node = nil
	must(0, bob.attach(w.pass(fleet.Admission{Account: "app"})))
	first := bob.send("we have keepers now")
	w.within(2*time.Minute, "the keeping", func() bool { return bob.Kept(first) })
	cat := fleetClientOf(bob, engine.Settings{})
	if w.run(3 * time.Minute); cat.Had(answer) || bob.Bundle(question) != nil {
		t.Fatalf("Cat has the answer without its question, and the gaps %v", cat.Status().Gaps)
	}
	ann.restart()
	w.within(3*time.Minute, "both messages", func() bool { return cat.Had(question) && cat.Had(answer) })
}
