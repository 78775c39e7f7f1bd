package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
)

// Whether a gap is refilled depends on why it was given up, and not on the limits that the member has later.
func TestEveryAutomaticGapIsRefilled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after func(ann, dan *person) }{
		"a disk budget": {before: func(ann, dan *person) {
			dan.do(func() { dan.node.SetBudget(dan.clock, 4<<20, func(error) {}) })
			for dan.channel.First().Index == 0 {
				dan.hears(time.Minute, ann.say(strings.Repeat("x", 50_000)))
			}
		}},
		"a limit that is then lifted": {
			before: func(_, dan *person) { dan.retain(0, 30*24*time.Hour) },
			after:  func(_, dan *person) { dan.retain(0, 0) },
		},
		"GiveUpAfter": {before: func(_, dan *person) {
			dan.invite.GiveUpAfter = 5 * time.Second
			dan.retain(0, 0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			ann, dan := s.pair()
			s.wait(time.Minute)
			c.before(ann, dan)
			_, lines := pastAStream(s, []*person{ann}, 2, 20*time.Second, dan)
			if c.after != nil {
				c.after(ann, dan)
				s.wait(time.Second)
			}
			dan.kill()
			dan.restart()
			ann.restart()
			dan.hears(2*time.Minute, lines...)
		})
	}
}

// Dan has given up Cay's lines and got them back, but the cut that he borrowed for them still covers them.
func TestAMemberFromNowInheritsNoRefilledGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan := s.trio()
	dan.retain(0, 30*24*time.Hour)
	s.wait(time.Minute)
	s.cut(cay)
	s.stream(2, 30*time.Second, ann)
	s.wait(time.Minute)
	dan.kill()
	eve := s.newcomer()
	eve.invite.FromNow = true
	s.cut(eve)
	eve.restart()
	s.wait(time.Minute)
	var lines []wire.ID
	for range 20 {
		lines = append(lines, cay.say(strings.Repeat("x", 10_000)))
	}
	s.heal(cay)
	ann.hears(5*time.Minute, lines...)
	s.wait(time.Minute)
	bob := s.joinFromNow()
	hello := ann.say("hello")
	bob.hears(time.Minute, hello)
	ann.kill()
	cay.kill()
	dan.restart()
	dan.hears(3*searchTime, hello)
	ann.restart()
	dan.hears(2*time.Minute, lines...)
	ann.kill()
	bob.kill()
	s.heal()
	eve.hears(5*time.Minute, hello)
	ann.restart()
	eve.hears(5*time.Minute, lines...)
}

// outOfRoom returns Dan, who has refilled Ann's photos until half of his limit was used. If they are confirmed, a member that has
// since left has confirmed them.
func outOfRoom(s *story, confirmed bool) (ann, dan *person, lacking []wire.ID) {
	ann, cay, dan := s.trio()
	dan.retain(1<<20, 0)
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.kill()
	if !confirmed {
		s.leaveInTurn(cay)
	}
	for range 20 {
		lacking = append(lacking, ann.say(strings.Repeat("x", 50_000)))
		s.wait(time.Second)
	}
	s.wait(time.Minute)
	bob := s.joinFromNow()
	hello := ann.say("hello")
	bob.hears(time.Minute, hello)
	if confirmed {
		s.leaveInTurn(cay)
	}
	ann.kill()
	dan.restart()
	dan.hears(3*searchTime, hello)
	ann.restart()
	s.wait(5 * time.Minute)
	lacking = slices.DeleteFunc(lacking, func(id wire.ID) bool { return dan.has(id) })
	s.expect(len(lacking) > 0 && len(lacking) < 20, "Dan's room runs out midway, and not with %d photos lacking", len(lacking))
	return ann, dan, lacking
}

func TestALeaverDoesNotWaitForAGapWithoutRoom(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, _, _ := outOfRoom(s, true)
	before := ann.uploaded
	ann.depart()
	s.within(2*time.Minute, "Ann has gone", ann.gone)
	s.expect(ann.uploaded-before < 50_000, "she has uploaded no photo, but %d bytes", ann.uploaded-before)
}

// Ann has the only copies, so she must keep them. But she need not upload one again until Dan has room for it.
func TestAnUnconfirmedMessageIsNotUploadedAgainAndAgainForAGapWithoutRoom(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, dan, lacking := outOfRoom(s, false)
	before := ann.uploaded
	ann.depart()
	s.wait(2 * time.Minute)
	s.expect(ann.uploaded-before < 50_000, "she has uploaded no photo, but %d bytes", ann.uploaded-before)
	s.expect(!ann.gone() && ann.allAre(engine.StateSaved, lacking...)(), "she keeps what nobody has confirmed")
	dan.retain(0, 0)
	dan.hears(15*time.Minute, lacking...)
	s.within(15*time.Minute, "Ann has gone", ann.gone)
}

// giveUpUnknown adds gaps that nobody can fill to the folder of a phone that is off.
func (p *person) giveUpUnknown(count int) {
	log, err := folder.OnDisk(p.disk, storyCodec, storySecret.Channel())
	p.story.expect(err == nil, "the log opens: %v", err)
	var w store.SkipMarker
	for i := range count {
		w.Gaps = append(w.Gaps, wire.ID{Height: 2, Hash: [wire.HashSize]byte{1, byte(i), byte(i >> 8)}})
	}
	log.AddSkipMarker(w)
	err = errors.Join(log.Flush(), log.Close())
	p.story.expect(err == nil, "the gaps are stored: %v", err)
}

// A status lists only the latest 256 gaps, and the one that can be filled is the oldest of 601.
func TestMoreGapsThanAStatusListsAreAllRefilled(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan := s.trio() // Cay confirms Ann's lines, so that Ann does not offer them
	dan.retain(100<<20, 0)
	_, lines := pastAStream(s, []*person{ann, cay}, 2, 20*time.Second, dan)
	dan.kill()
	dan.giveUpUnknown(600)
	dan.restart()
	ann.restart()
	dan.hears(5*time.Minute, lines...)
}

// Cay lacks the lines when she links to Dan, and gets them an hour later from Ann, whom Dan cannot reach.
func TestAGapIsRefilledFromANeighbourThatGetsItLater(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(4)
	ann, ben, cay, dan := people[0], people[1], people[2], people[3]
	dan.retain(100<<20, 0)
	s.wait(time.Minute)
	cay.kill()
	_, lines := pastAStream(s, []*person{ann, ben}, 2, 20*time.Second, dan)
	cay.restart()
	s.wait(time.Hour)
	s.keepApart(ann.index, dan.index)
	ann.restart()
	cay.hears(15*time.Minute, lines...)
	dan.hears(15*time.Minute, lines...)
}
