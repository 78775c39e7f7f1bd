package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
)

// lowBranches has two newcomers each write before they meet anybody. A member from now gets the very newest, so one would not do.
func (s *story) lowBranches() (low []wire.ID) {
	for range 2 {
		p := s.newcomer()
		s.cut(p)
		p.restart()
		id := p.say("written apart")
		s.heal()
		s.allArrive(time.Minute)
		low = append(low, id)
	}
	s.wait(time.Minute)
	return low
}

// returnBehind starts p where it reaches only the last member, which in turn reaches none of the first holders.
func (p *person) returnBehind(holders int) {
	s := p.story
	last := s.people[len(s.people)-1]
	far := func(a, b int) bool {
		return a == p.index && b != last.index || a == last.index && b != p.index && b < holders
	}
	s.reaches = func(from, to int) bool { return !far(from, to) && !far(to, from) }
	s.wait(5 * time.Minute)
	p.invite.Members = append(p.invite.Members, last.socketAddr())
	p.restart()
	p.retain(0, 0)
}

func TestTheLowestOfManySkippedBranchesIsHeardOf(t *testing.T) {
	t.Parallel()
	const authors = history.MaxSideHeads + 2
	s := newStory(t, setting{phones: authors + 6, noLoss: true})
	people := s.gather(authors + 1)
	ann := people[0]
	ann.say("news")
	s.allArrive(time.Minute)
	for _, p := range people[1:] {
		s.cut(p)
		p.say("concurrent")
	}
	for _, p := range people[1:] {
		s.heal(p)
		s.wait(time.Minute)
	}
	s.allArrive(time.Minute)
	ann.kill()
	low := s.lowBranches()
	holders := len(s.people)
	for range 3 {
		s.joinFromNow()
	}
	ann.returnBehind(holders)
	ann.hears(5*time.Minute, low...)
}
