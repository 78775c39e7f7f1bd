package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestConfirmedMessageStaysConfirmedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]func(*person, wire.ID) bool{
		"its state":  func(p *person, id wire.ID) bool { return p.channel.State(id) == engine.StateConfirmed },
		"the status": func(p *person, _ wire.ID) bool { return p.status().Outbox == 0 },
		"the outbox": func(p *person, _ wire.ID) bool { return len(p.channel.Outbox(wire.ID{}, 1)) == 0 },
	} {
		s := newStory(t, setting{})
		alice, bob := s.pair()
		alice.say("hello")
		s.allArrive(10 * time.Second)
		id := alice.say("the last")
		for waited := 0; !told(alice, id); waited++ {
			s.expect(waited < 20_000, "it is confirmed")
			s.wait(time.Millisecond)
		}
		alice.kill()
		bob.kill()
		alice.disk.PowerLoss(nil)
		alice.restart()
		s.expect(alice.channel.State(id) == engine.StateConfirmed, "it stays confirmed once %s has said so", name)
	}
}
