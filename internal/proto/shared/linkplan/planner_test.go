package linkplan_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/shared/linkplan"
)

// phone starts anew at each wake.
type phone struct {
	settings folder.Settings
	wall     time.Time
	rand     *rand.Rand
}

func newPhone() *phone { return &phone{wall: time.Unix(2e9, 0), rand: rand.New(rand.NewPCG(1, 2))} }

// wake comes after a time, and lasts as long as a Sync would. The last list holds from the second review on.
func (p *phone) wake(after time.Duration, lists ...linkplan.List) (linked bool) {
	p.wall = p.wall.Add(after)
	planner := linkplan.New(1, linkplan.Config{
		Settings: &p.settings, Amend: func(change func(*folder.Settings)) { change(&p.settings) }, Wall: func() time.Time { return p.wall }, Rand: p.rand,
	})
	linked = planner.Review(1, lists[0], 0, false)
	for planner.Deadline() != mono.Never {
		planner.Review(planner.Deadline(), lists[len(lists)-1], 0, false)
	}
	return linked
}

func about(kind linkplan.Kind, subject uint64) (l linkplan.List) {
	l.About(kind, subject)
	return l
}

func TestARateLimitLetsItsShareOfWakesLink(t *testing.T) {
	p, list, links := newPhone(), linkplan.List{RateLimit: 3}, 0
	list.Add(linkplan.Unkept, true)
	for range 8000 {
		if p.wake(time.Minute, list) {
			links++
		}
	}
	if links < 900 || links > 1100 {
		t.Errorf("%d of 8,000 wakes link", links)
	}
}

func TestARestEndsWithANewSubjectOrAClockThatIsSetBack(t *testing.T) {
	for name, next := range map[string]func(*phone) bool{
		"a new subject":    func(p *phone) bool { return p.wake(time.Second, about(linkplan.Leaver, 2)) },
		"a clock set back": func(p *phone) bool { return p.wake(-time.Hour, about(linkplan.Leaver, 1)) },
		"two days":         func(p *phone) bool { return p.wake(48*time.Hour, about(linkplan.Leaver, 1)) },
	} {
		p := newPhone()
		p.wake(0, about(linkplan.Leaver, 1))
		p.wake(365*24*time.Hour, about(linkplan.Leaver, 1))
		if p.wake(time.Second, about(linkplan.Leaver, 1)) || !next(p) {
			t.Error(name)
		}
	}
}

func TestAMoveThatWasSharedIsNoNeedAfterARestart(t *testing.T) {
	p := newPhone()
	if !p.wake(0, about(linkplan.Move, 1), linkplan.List{}) || p.wake(1000*time.Hour, about(linkplan.Move, 1)) || !p.wake(0, about(linkplan.Move, 2)) {
		t.Errorf("%+v", p.settings.Fleet.Tries)
	}
}
