package sim

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// doubts expects a send to be refused, with the ID of the message that it may be a retry of.
func (p *person) doubts(key, text string, id wire.ID) {
	p.story.Helper()
	again, err := p.send(key, text)
	p.story.expect(errors.Is(err, engine.ErrKeyReused) && strings.Contains(err.Error(), id.String()), "the key of %v gives %v, %v", id, again, err)
}

// upgradeFromFormat1 starts a folder that joined in that format, with a limit on history.
func (p *person) upgradeFromFormat1() {
	p.story.Helper()
	p.invite.RetainBytes = 64 << 20
	p.restart()
	p.kill()
	p.story.expect(folder.SaveSettings(p.disk, p.invite) == nil, "its settings have no mark and no salt")
	p.restart()
}

func TestDevicesOfFormat1WithALimitLoseNoSendThatIsAlike(t *testing.T) {
	s := newStory(t, setting{})
	bob, phone, laptop := s.join(), s.newcomer(), s.newcomer()
	laptop.keySeed = phone.keySeed
	phone.upgradeFromFormat1()
	laptop.upgradeFromFormat1()
	laptop.kill()
	first := phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first)
	laptop.restart()
	laptop.hears(time.Minute, first)
	laptop.doubts("1", "ok", first) // it could be a copy of the phone's folder

	s.wait(2 * time.Minute) // the messages of a burst are all dated by its start
	laptop.hears(time.Minute, phone.say("written while the laptop runs"))
	s.wait(time.Second)
	laptop.restart()
	second := laptop.sendWhenFree(0, "1", "ok")
	s.expect(second != first, "the same key and text make a message of its own")
	bob.hears(time.Minute, second)
}

func TestKeysOutlastLeavingAlthoughTheirMessagesDoNotComeBack(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"from now", "from a backup", "all left"} {
		t.Run(way, func(t *testing.T) {
			s := newStory(t, setting{})
			ann, bob := s.pair()
			sent, keys := map[string]wire.ID{}, []string{"first", "second"}
			if way == "all left" { // a second message could not follow the first
				keys = keys[:1]
			}
			for _, key := range keys {
				sent[key] = ann.sendWhenFree(3*searchTime, key, "pay 5")
				s.within(time.Minute, "it is confirmed", ann.allAre(engine.StateConfirmed, sent[key]))
				ann.hears(time.Minute, bob.sayWhenFree(3*searchTime, "news"))
				if ann.invite.FromNow = way != "all left"; way == "all left" {
					bob.quit()
				}
				ann.quit()
				switch way {
				case "from a backup":
					ann.restore(copyOfPhone{ann.archive().disk, newMemory()})
				case "all left":
					bob.comeBack()
					fallthrough
				default:
					ann.comeBack()
				}
				for _, key := range slices.Sorted(maps.Keys(sent)) {
					s.expect(ann.sendWhenFree(3*searchTime, key, "pay 5") == sent[key] && !ann.has(sent[key]), "the retry of %q gives the first message", key)
				}
				_, err := ann.send(key, "pay 6")
				s.expect(errors.Is(err, engine.ErrKeyReused), "another payload is refused: %v", err)
			}
		})
	}
}

func TestRetryOfAMessageThatWasDiscardedUnsentIsSent(t *testing.T) {
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.cut(ann)
	s.wait(inFlight)
	ann.sendWhenFree(0, "key", "pay 5")
	s.expect(ann.discard() == nil, "she discards the channel")
	s.heal()
	ann.comeBack()
	bob.hears(time.Minute, ann.sendWhenFree(3*searchTime, "key", "pay 5"))
}
