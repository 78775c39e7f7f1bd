package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func (p *person) allAre(state engine.State, ids ...wire.ID) func() bool {
	return func() bool { return !slices.ContainsFunc(ids, func(id wire.ID) bool { return p.state(id) != state }) }
}

// forgotten has Ann send messages that only Bob gets, and then go back to a copy from before them.
func forgotten(t *testing.T, count int, copyOf func(*person) copyOfPhone) (s *story, people []*person, ids []wire.ID) {
	s = newStory(t, setting{noLoss: true})
	people = s.gather(4)
	ann, bob := people[0], people[1]
	ann.say("before")
	s.allArrive(10 * time.Second)
	s.wait(5 * time.Second)
	older := copyOf(ann)
	people[2].kill()
	people[3].kill()
	for i := range count {
		ids = append(ids, ann.post(fmt.Sprint(i)))
	}
	bob.hears(5*time.Second, ids...)
	s.expect(ann.allAre(engine.StateSaved, ids...)(), "one receipt has not confirmed them")
	ann.restore(older)
	return s, people, ids
}

func TestForgottenMessagesThatReturnNeedReceipts(t *testing.T) {
	t.Parallel()
	for name, copyOf := range map[string]func(*person) copyOfPhone{"backup": (*person).archive, "plain copy": (*person).backUp} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, people, ids := forgotten(t, 100, copyOf)
			ann := people[0]
			ann.hears(5*time.Second, ids...)
			s.throughout(3*time.Second, "one holder confirms nothing", ann.allAre(engine.StateSaved, ids...))
			ann.losePower()
			ann.restart()
			s.throughout(3*time.Second, "nor does a restart", ann.allAre(engine.StateSaved, ids...))
			people[2].restart()
			people[3].restart()
			s.within(5*time.Second, "three holders do", ann.allAre(engine.StateConfirmed, ids...))
			s.expect(people[2].has(ids...) && people[3].has(ids...), "they hold them")
			s.wait(time.Second)
			s.cut(ann)
			ann.kill()
			ann.restart()
			s.throughout(time.Second, "that outlasts a restart", ann.allAre(engine.StateConfirmed, ids...))
		})
	}
}

func TestMessageThatReturnsAfterTheRecoveryNeedsReceipts(t *testing.T) {
	t.Parallel()
	s, people, ids := forgotten(t, 1, (*person).archive)
	ann, bob := people[0], people[1]
	bob.kill()
	ann.giveUpMissing()
	s.within(time.Minute, "the recovery ends", func() bool { return ann.status().Recovering == "" })
	bob.restart()
	ann.hears(time.Minute, ids...)
	s.throughout(time.Second, "one holder confirms nothing at first", ann.allAre(engine.StateSaved, ids...))
	s.within(10*time.Second, "it does once the others were dialled in vain", ann.allAre(engine.StateConfirmed, ids...))
}

func TestReturnedMessageStaysSavedWhileNoMemberHasIt(t *testing.T) {
	t.Parallel()
	s, people, ids := forgotten(t, 1, (*person).archive)
	ann := people[0]
	ann.hears(5*time.Second, ids...)
	people[1].kill()
	s.throughout(2*time.Minute, "it takes a receipt", ann.allAre(engine.StateSaved, ids...))
	people[2].restart()
	s.within(time.Minute, "another member takes it", ann.allAre(engine.StateConfirmed, ids...))
	s.expect(people[2].has(ids...), "and holds it")
}

// The settings say that the folder is an older copy. A crash before they are written must not leave a log that looks whole.
func TestReturnedMessageNeedsReceiptsAfterACrashBeforeTheSettingsAreWritten(t *testing.T) {
	t.Parallel()
	s, people, ids := forgotten(t, 1, (*person).backUp)
	ann := people[0]
	ann.sabotage = func(op memdisk.Op, name string) error {
		if op == memdisk.OpRename && path.Dir(name) == "channels" {
			return errors.New("the crash comes first")
		}
		return nil
	}
	s.within(5*time.Second, "she learns of the loss", func() bool { return ann.status().Recovering != "" })
	s.wait(time.Second)
	ann.kill()
	ann.restart()
	ann.hears(5*time.Second, ids...)
	s.throughout(3*time.Second, "one holder confirms nothing", ann.allAre(engine.StateSaved, ids...))
	s.within(time.Minute, "it does once the others were dialled in vain", ann.allAre(engine.StateConfirmed, ids...))
}

func TestMoreReturnedMessagesThanAnOutboxHoldsNeedReceipts(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(4)
	ann, bob := people[0], people[1]
	ann.say("before")
	s.allArrive(10 * time.Second)
	s.wait(5 * time.Second)
	older := ann.archive()
	people[2].kill()
	people[3].kill()
	var ids []wire.ID
	for range 121 {
		for range 100 {
			ids = append(ids, ann.post("more"))
		}
		s.wait(time.Second / 2)
	}
	last := ids[len(ids)-1]
	bob.hears(time.Minute, last)
	ann.restore(older)
	s.within(time.Minute, "all are back", func() bool { return ann.has(last) })
	s.expect(ann.allAre(engine.StateSaved, ids...)(), "their number is no receipt")
	people[2].restart()
	people[3].restart()
	s.wait(2 * time.Minute)
	s.expect(ann.allAre(engine.StateConfirmed, ids...)(), "three holders confirm them")
}
