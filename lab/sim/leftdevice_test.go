package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// regainKey has p forget a keyed message, and get it back from holder.
func (p *person) regainKey(key, text string, holder *person) wire.ID {
	s := p.story
	holder.hears(time.Minute, p.say("hello"))
	s.wait(time.Minute)
	backup := p.archive()
	first := p.sendWhenFree(time.Minute, key, text)
	holder.hears(time.Minute, first)
	p.restore(backup)
	p.recovers(5*time.Minute).hears(time.Minute, first)
	s.wait(time.Minute)
	return first
}

func TestANewDeviceKnowsARegainedKeyOfAChannelThatWasLeft(t *testing.T) {
	t.Parallel()
	for _, rejoinsFirst := range []bool{false, true} {
		s := newStory(t, setting{})
		ann, bob := s.pair()
		first := ann.regainKey("regained", "ok", bob)
		ann.quit()
		if rejoinsFirst { // but has nothing back yet
			s.cut(ann)
			ann.comeBack()
			s.wait(time.Second)
		}
		copied := ann.backUp()
		copied.memory = newMemory()
		if s.heal(); !rejoinsFirst {
			ann.comeBack()
		}
		later := ann.sendWhenFree(5*time.Minute, "later", "ok")
		tablet := ann.secondDevice(copied)
		tablet.hears(time.Minute, first, later)
		tablet.recalls(5*time.Minute, "regained", "ok", first)
		tablet.postsItsOwn(time.Minute, "later", "ok", later, bob)
	}
}
