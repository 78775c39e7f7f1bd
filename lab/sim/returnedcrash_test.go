package sim

import (
	"errors"
	"path"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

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
