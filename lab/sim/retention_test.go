package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

const storageCap = 256 << 10

// overrun has Alice write eight times the cap, and returns her last message.
func overrun(s *story, alice *person) (last wire.ID) {
	s.Helper()
	text := strings.Repeat("x", 2000)
	for range 1000 {
		last = alice.post(text)
		s.wait(50 * time.Millisecond)
		for _, p := range s.people {
			if p != alice && p.invite.RetainBytes > 0 {
				s.expect(p.disk.Usage() < storageCap*3/2, "phone %d's disk stays near its cap: %d bytes", p.index, p.disk.Usage())
			}
		}
	}
	return last
}

func TestStorageCapBoundsTheDiskAndLateMembersAreToldWhatIsGone(t *testing.T) {
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice, bob, away := s.trio()
	away.hears(10*time.Second, bob.say("see you"))
	away.kill()
	last := overrun(s, alice)
	s.allArrive(10 * time.Second)
	s.expect(len(bob.log) == 1001, "Bob, who kept up, read everything")

	away.restart()
	for _, p := range []*person{away, s.join(), s.join()} {
		p.hears(15*time.Second, last)
		s.expect(p.status().Floor > 0 && p.alarms == 0, "phone %d is told that early history is gone", p.index)
		s.expect(len(p.log) > 80, "phone %d got what the others still keep: %d", p.index, len(p.log))
		bob.hears(5*time.Second, p.say("hello"))
	}
}

func TestMessageTooOldForEveryNeighbourStaysSavedAndHoldsUpNoOther(t *testing.T) {
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice, bob, carol := s.trio()
	s.cut(carol)
	old := carol.say("written in a tunnel")
	last := overrun(s, alice)
	carol.losePower()
	carol.restart()

	s.heal()
	carol.hears(time.Minute, last)
	fresh := carol.say("out again")
	s.within(10*time.Second, "her new message is confirmed", func() bool { return carol.state(fresh) == engine.StateConfirmed })
	s.throughout(time.Minute, "the old one is kept, shown as stranded, and not confirmed", func() bool {
		return carol.state(old) == engine.StateSaved && carol.status().Stranded == 1 && !bob.has(old)
	})
}

func TestNeighbourThatKeepsEverythingServesWhatTheOthersTrimmed(t *testing.T) {
	s := newStory(t, setting{})
	archive := s.join()
	s.invite.RetainBytes = storageCap
	alice, _, _ := s.trio()
	overrun(s, alice)

	s.invite.RetainBytes = 0
	newcomer := s.join()
	s.allArrive(time.Minute)
	s.expect(len(newcomer.log) == len(archive.log) && newcomer.status().Floor == 0, "the newcomer has the whole history")
}

func TestManyWhoReturnLateFollowTheOneWhoStayed(t *testing.T) {
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	people := s.gather(5)
	alice, bob, late := people[0], people[1], people[2:]
	alice.say("enjoy your holidays")
	s.allArrive(10 * time.Second)
	for _, p := range late {
		p.kill()
	}
	last := overrun(s, bob)
	alice.hears(10*time.Second, last)
	bob.kill()

	for _, p := range late {
		p.restart()
	}
	s.within(2*searchTime, "they have the newest messages, and are told of the gap", func() bool {
		return every(late, func(p *person) bool { return p.has(last) && p.status().Floor > 0 })
	})
}

// loseQuestion gathers a channel in which only Bob trims, and has Alice write what nobody gets until lift.
func loseQuestion(s *story) (alice, writer, bob *person, lift func()) {
	s.Helper()
	people := s.gather(4)
	alice, writer = people[0], people[1]
	s.invite.RetainBytes = storageCap
	bob = s.join()
	s.wait(5 * time.Second)
	lift = s.blackhole(except(s.people, alice)...)
	s.forget(alice.say("question"))
	s.wait(2 * time.Second)
	return alice, writer, bob, lift
}

func TestMemberWithRetentionIsStillHeardAfterALostMessageUnderItsFloor(t *testing.T) {
	for name, then := range map[string]func(s *story, bob *person){
		"nothing":         func(*story, *person) {},
		"bob in a tunnel": func(s *story, bob *person) { s.cut(bob); s.wait(2 * time.Minute); s.heal() },
		"short tunnel":    func(s *story, bob *person) { s.cut(bob); s.wait(15 * time.Second); s.heal() },
		"bob restarts":    func(_ *story, bob *person) { bob.kill(); bob.restart() },
		"cut with alice":  nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, setting{})
			alice, writer, bob, lift := loseQuestion(s)
			overrun(s, writer)
			if then == nil {
				s.cut(alice, bob)
				s.wait(time.Minute)
			}
			followUp := alice.say("follow-up")
			s.wait(5 * time.Second)
			alice.kill()
			s.forget(followUp)
			s.wait(inFlight)
			lift()
			s.heal()
			if then != nil {
				then(s, bob)
			}
			s.wait(3 * time.Minute)
			s.expect(!bob.has(followUp), "Bob has not read what nobody else can")
			writer.hears(5*time.Minute, bob.say("hello"))
		})
	}
}

func TestRisingFloorReleasesNothingThatWaitsForALostMessage(t *testing.T) {
	s := newStory(t, setting{})
	alice, writer, bob, lift := loseQuestion(s)
	var followUp wire.ID
	for i := range 3000 { // so that the last stays above Bob's floor
		followUp = alice.say(fmt.Sprint("follow-up ", i))
		s.forget(followUp)
	}
	s.within(time.Minute, "Bob has parked them", func() bool { return bob.status().Parked == 3000 })
	alice.kill()
	s.wait(inFlight)
	lift()
	overrun(s, writer)

	s.expect(bob.status().Floor > 1 && bob.status().Floor < followUp.Height, "the floor has risen into them: %d", bob.status().Floor)
	s.expect(!bob.has(followUp), "Bob has not read what nobody else can")
	writer.hears(time.Minute, bob.say("hello"))
}
