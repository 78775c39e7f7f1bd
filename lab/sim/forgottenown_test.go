package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestMemberThatDiscardedAnUnconfirmedMessageWaitsForItsOnlyHolder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob, cy := s.trio()
	ann.say("before")
	s.allArrive(10 * time.Second)
	s.wait(5 * time.Second)
	cy.kill()
	question := ann.post("Lunch?")
	bob.hears(time.Second, question)
	bob.kill()
	s.expect(ann.state(question) == engine.StateSaved && ann.discard() == nil, "she discards the channel before the question is confirmed")
	cy.restart()
	ann.comeBack()
	s.throughout(time.Minute, "she waits for Bob", ann.isBusy)
	bob.restart()
	followUp := ann.sayWhenFree(2*time.Minute, "At noon")
	cy.hearsInOrder(time.Minute, question, followUp)
}

func TestRestoredDeviceNeedsNoReceiptsForWhatAnotherWritesLater(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	bob, laptop := s.pair()
	s.wait(time.Minute)
	phone := laptop.secondDevice(laptop.archive())
	s.wait(time.Minute)
	phone.restore(phone.archive())
	phone.recovers(3 * time.Minute)
	s.wait(time.Second)
	bob.kill()
	id := laptop.post("from the laptop")
	phone.hears(5*time.Second, id)
	s.expect(phone.status().Outbox == 0, "the phone counts the laptop's message as its own unconfirmed one")
}

// Bob goes once Ann has her messages back, and hers are then the only copies in reach.
func TestRetentionKeepsAReturnedMessageUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	s, people, ids := forgotten(t, 1, (*person).archive)
	ann := people[0]
	ann.hears(5*time.Second, ids...)
	people[1].kill()
	ann.retain(0, time.Second)
	s.wait(30 * time.Second)
	people[2].restart()
	people[2].hears(time.Minute, ids...)
	s.within(2*time.Minute, fmt.Sprint("she trims ", ids[0], " once it is confirmed"), func() bool { return !ann.channel.Holds(ids[0]) })
}

func TestConfirmationOfAReturnedMessageOutlastsAPowerLossWhileOthersWait(t *testing.T) {
	t.Parallel()
	s, people, ids := forgotten(t, 200, (*person).archive)
	ann := people[0]
	ann.hears(5*time.Second, ids...)
	people[2].restart()
	people[3].restart()
	unconfirmed := func(id wire.ID) bool { return ann.state(id) != engine.StateConfirmed }
	s.within(time.Minute, "the first are confirmed", func() bool { return !unconfirmed(ids[len(ids)-1]) })
	confirmed := slices.DeleteFunc(slices.Clone(ids), unconfirmed)
	s.expect(len(confirmed) < len(ids), "others still wait")
	s.cut(ann)
	ann.losePower()
	ann.restart()
	s.expect(ann.allAre(engine.StateConfirmed, confirmed...)(), "those stay confirmed")
	s.heal()
	s.within(2*time.Minute, "the rest follow", ann.allAre(engine.StateConfirmed, ids...))
}
