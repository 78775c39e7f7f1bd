package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// shareBudget gives a member a disk budget, and so many empty channels beside the story's.
func (p *person) shareBudget(bytes int64, others int) {
	p.do(func() { p.node.SetBudget(p.clock, bytes, func(error) {}) })
	for i := range others {
		p.do(func() {
			p.node.Join(p.clock, engine.Settings{Secret: wire.Secret{2, byte(i)}}, func(*engine.Channel, error) {})
		})
	}
	p.story.wait(5 * time.Second)
}

// giveUpLines has Dan sleep through lines of a size, and give them up by himself beside a newcomer. Ann then returns.
func giveUpLines(s *story, ann, dan *person, count, size int) (lines []wire.ID) {
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.sleep()
	lines = ann.sayMany(count, size, time.Second)
	s.wait(time.Minute)
	bob := s.joinFromNow()
	hello := ann.say("hello")
	bob.hears(time.Minute, hello)
	ann.sleep()
	dan.wake()
	dan.hears(3*searchTime, hello)
	s.wait(time.Minute)
	ann.wake()
	return lines
}

func TestAGapThatFitsIntoHalfOfTheRoomIsRefilled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		budget, limit        int64
		others, photos, size int
	}{
		"behind older photos in the same file": {budget: 64 << 20, others: 19, photos: 40, size: 10},
		"behind photos that fill the budget":   {budget: 16 << 20, others: 9, photos: 200, size: 10},
		"in one of many channels":              {budget: 4 << 20, others: 19, size: 10},
		"that is larger than an equal share":   {budget: 8 << 20, others: 19, size: 20_000},
		"under a small limit":                  {limit: 200 << 10, size: 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			ann, cay, dan := s.trio()
			dan.invite.GiveUpAfter = 5 * time.Second
			dan.retain(c.limit, 0)
			dan.shareBudget(c.budget, c.others)
			dan.hears(time.Minute, ann.sayMany(c.photos, 50_000, time.Second)...)
			cay.sleep()
			lines := giveUpLines(s, ann, dan, 40, c.size)
			dan.hears(15*time.Minute, lines...)
		})
	}
}
