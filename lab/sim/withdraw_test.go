package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func (p *person) setPaused(paused bool) { p.do(func() { p.channel.SetPaused(p.clock, paused) }) }

// Each phone has a second channel, so the introducer goes on hearing it.
func TestMembersThatHavePausedDoNotHideTheOneThatHasNot(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 100})
	people := s.gather(100)
	for i, p := range people {
		other := engine.Settings{Secret: wire.Secret{2, byte(i)}, Introducers: s.invite.Introducers}
		p.do(func() { p.node.Join(p.clock, other, func(*engine.Channel, error) {}) })
	}
	s.wait(5 * time.Minute)
	author, readers := people[50], except(people, people[50])
	for _, p := range readers {
		p.setPaused(true)
	}
	s.wait(time.Minute)
	id := author.say("news")
	s.wait(2 * time.Minute)
	for i := 0; i < len(readers); i += 10 {
		readers[i].setPaused(false)
		readers[i].hears(45*time.Second, id)
		readers[i].setPaused(true)
		s.wait(time.Minute)
	}
}
