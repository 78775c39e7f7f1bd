package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

// The keepers restart before Cy joins, so they must have stored why they passed the question.
func TestANewcomerBesideOnlyKeepersGivesUpWhatMembersHaveGivenUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("welcome")
	w.run(time.Minute)
	question, _ := ann.halfSend()
	bob.giveUp(question)
	line := bob.send("what?")
	bob.blinkUntilKept(line)
	bob.phone.Node = nil
	for _, k := range w.keepers {
		k.start()
		w.within(20*time.Second, "the restart", k.ready)
	}
	cy := fleetClientOf(member{Channel: bob.Channel, phone: w.keepers[0]}, engine.Settings{}) // the invite names a keeper
	w.reaches(100*time.Second, line, cy)
	if !slices.Contains(cy.Status().Gaps, question) {
		t.Error("the question is not reported as a gap")
	}
	ann.restart()
	w.within(15*time.Minute, "the question", func() bool { return cy.Holds(question) })
}
