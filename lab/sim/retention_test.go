package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/history"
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
		p.hears(history.MissingAfter+15*time.Second, last) // a holder gets time to come back
		s.expect(p.status().Floor > 0 && p.alarms == 0, "phone %d is told that early history is gone", p.index)
		s.expect(len(p.log) > 80, "phone %d got what the others still keep: %d", p.index, len(p.log))
		bob.hears(5*time.Second, p.say("hello"))
	}
}

func TestMessageFromBeforeEverybodysFloorArrives(t *testing.T) {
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
	s.within(10*time.Second, "both are read and confirmed", func() bool {
		return alice.has(old, fresh) && bob.has(old, fresh) && carol.status().Outbox == 0
	})
	s.expect(bob.status().Skipped == 0, "Bob skipped nothing")
}

func TestFullOutboxFromBeforeEverybodysFloorDrains(t *testing.T) {
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice, bob, carol := s.trio()
	s.cut(carol)
	var saved []wire.ID
	for text := strings.Repeat("x", wire.MaxPayload); ; {
		id, err := carol.send("", text)
		if err != nil {
			break
		}
		saved = append(saved, id)
	}
	for range 2000 {
		alice.say(strings.Repeat("x", 300))
	}
	s.heal()
	s.within(3*time.Minute, "her outbox is empty", func() bool { return carol.status().Outbox == 0 })
	s.expect(alice.has(saved...) && bob.has(saved...), "the others have read it all")
	s.within(time.Minute, "her disk is near its cap again", func() bool { return carol.disk.Usage() < 3*storageCap })
}

// forgetIDs has Alice write more than a member with a storage cap keeps even the IDs of.
func forgetIDs(s *story, alice *person) {
	s.Helper()
	s.chatter(400, alice)
	s.wait(50 * time.Second)
	s.hush()
	s.wait(5 * time.Second)
}

func TestMemberThatHasForgottenEvenTheIDsGetsEachNewMessageOnce(t *testing.T) {
	s := newStory(t, setting{})
	archive := s.join()
	s.invite.RetainBytes = storageCap
	alice, bob, away := s.trio()
	first := away.say("see you")
	s.allArrive(10 * time.Second)
	backup := away.backUp()
	away.kill()
	forgetIDs(s, alice)
	s.expect(!bob.channel.Holds(first) && bob.disk.Usage() < 3*storageCap, "Bob has trimmed, and his record of IDs is bounded: %d bytes", bob.disk.Usage())

	// Each writes before it has caught up: a newcomer, one that was away, and the same key on an empty disk.
	s.cut(away)
	away.restore(backup)
	newcomer := s.newcomer()
	s.cut(newcomer)
	newcomer.restart()
	said := []wire.ID{newcomer.say("hello"), away.say("back again")}
	s.heal()
	bob.hears(time.Minute, said...)
	s.cut(away)
	away.restore(emptyPhone())
	anew := away.say("new phone, same key")
	s.heal()
	archive.hears(time.Minute, anew)
	bob.hears(time.Minute, anew, archive.say("welcome, all"))
}

func TestForgottenHeadOfAReturningMemberCausesNoGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice, bob, away := s.trio()
	head := alice.say("see you")
	s.allArrive(10 * time.Second)
	away.kill()
	forgetIDs(s, alice)
	s.expect(!bob.channel.Holds(head), "Bob has trimmed it")

	away.restart()
	s.wait(time.Minute)
	s.expect(bob.status().Skipped == 0, "Bob has had everything, and reports %v", bob.status().Gaps)
}

func TestMemberThatLosesItsCutReportsWhatItThenSkips(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	archive, away := s.pair()
	s.invite.RetainBytes = storageCap
	bob := s.join()
	s.wait(time.Second)
	s.cut(away)
	said := away.say("written offline")
	s.chatter(400, archive)
	s.wait(10 * time.Second)
	s.hush()
	s.wait(5 * time.Second)
	bob.kill()
	bob.lose(func(name string) bool { return path.Base(name) == "floor" })
	s.heal()
	archive.hears(time.Minute, said)

	bob.restart()
	s.within(2*time.Minute, "Bob has it or reports it", func() bool { return bob.has(said) || slices.Contains(bob.status().Gaps, said) })
}

func TestRestoredAuthorThatIsOlderThanTheRecordIsReportedByID(t *testing.T) {
	s := newStory(t, setting{})
	archive := s.join()
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	backup := alice.backUp()
	forgetIDs(s, alice)

	s.cut(alice)
	alice.restore(backup)
	stale := alice.say("from an old backup")
	s.heal()
	archive.hears(time.Minute, stale)
	bob.hears(time.Minute, archive.say("reply"))
	bob.losePower()
	bob.restart()
	s.expect(!bob.has(stale) && slices.Contains(bob.status().Gaps, stale), "Bob is told of it, for good: %v", bob.status().Gaps)
}

// The rogue stands for a carrier that packs a new message together with one from an old copy of a folder.
func TestMessageThatIsLeftOutOfAPackedBundleIsReportedByID(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	first := func(text string) *wire.Bundle {
		return wire.NewSolo(storySecret.Channel(), historian, wire.Nonce{}, nil, []byte(text))
	}
	r, original := s.rogue(), first("before the copy was restored")
	r.push(original, r.tellAll)
	bob.hears(10*time.Second, original.ID)
	forgetIDs(s, alice)

	stale, fresh := first("from the old copy"), r.write(8)
	r.push(wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&stale.Messages[0], &fresh.Messages[0]}), r.tellAll)
	bob.hears(10*time.Second, fresh.ID)
	bob.losePower()
	bob.restart()
	s.expect(!bob.has(stale.ID) && slices.Contains(bob.status().Gaps, stale.ID), "Bob is told of it, for good: %v", bob.status().Gaps)
}

func TestCarrierWithRetentionIsHeardAgainAfterAnOutage(t *testing.T) {
	for seed := range int64(3) {
		s := newStory(t, setting{seed: seed})
		people := s.gather(8)
		s.chatter(100, people...)
		s.wait(10 * time.Second)
		at := slices.IndexFunc(people, func(p *person) bool { return p.status().Carrying })
		s.expect(at >= 0, "there is a carrier")
		carrier, others := people[at], except(people, people[at])
		carrier.retain(0, time.Hour)
		s.chatter(100, others...)
		s.wait(2 * time.Second)
		s.cut(carrier)
		s.wait(5 * time.Second)
		s.hush()
		s.wait(2 * time.Hour)
		s.heal()
		s.wait(20 * time.Minute)
		others[0].hears(time.Hour, carrier.say("I am back"))
		s.expect(carrier.status().Floor > 0, "it has trimmed since")
	}
}

func TestFoldOfTrimmedHeadsIsServed(t *testing.T) {
	s := newStory(t, setting{phones: 72})
	people := s.gather(70)
	s.invite.RetainAge = time.Hour
	bob := s.join()
	s.wait(10 * time.Second)
	for _, p := range people {
		s.cut(p)
		p.say("written offline")
	}
	people[0].say("and another")
	s.heal()
	s.allArrive(10 * time.Minute)
	s.wait(2 * time.Hour)
	bob.say(strings.Repeat("x", wire.MaxPayload))
	people[1].hears(10*time.Minute, bob.say("hello"))
}

// retain sets the limits of a member that has joined already.
func (p *person) retain(bytes int64, age time.Duration) {
	p.do(func() {
		p.invite.RetainBytes, p.invite.RetainAge = bytes, age
		_, err := p.join(p.invite)
		p.story.expect(err == nil, "phone %d can change its limits: %v", p.index, err)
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

func TestBacklogsOfMembersThatAllTrimGetThrough(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = 100_000
	people := s.gather(3)
	for range 500 {
		for _, p := range people {
			for range 10 {
				p.post("as fast as it can")
			}
		}
		s.wait(10 * time.Millisecond)
	}
	s.within(time.Minute, "all have read everything", func() bool {
		return every(people, func(p *person) bool { return len(p.log) == 15_000 })
	})
	s.expect(every(people, func(p *person) bool { return p.status().Skipped == 0 }), "nobody reports a gap")
}

func TestLimitSetLateTrimsALongLogThatTheMemberWroteItself(t *testing.T) {
	s := newStory(t, setting{})
	alice, _ := s.pair()
	for range 300 {
		for range 10 {
			alice.post(strings.Repeat("x", 300))
		}
		s.wait(20 * time.Millisecond)
	}
	s.allArrive(time.Minute)
	alice.do(func() {
		alice.invite.RetainBytes = 50_000
		_, err := alice.join(alice.invite)
		s.expect(err == nil, "it can set a limit: %v", err)
	})
	for range 200 {
		alice.say(strings.Repeat("x", 300))
	}
	s.within(20*time.Second, "it has trimmed", func() bool { return alice.status().Floor > 0 })
}

func TestFormerCarrierKeepsItsAgeLimitWithNobodyInReach(t *testing.T) {
	s := newStory(t, setting{})
	s.invite.RetainAge = time.Minute
	people := s.gather(8)
	s.chatter(100, people...)
	s.wait(10 * time.Second)
	carrier := people[slices.IndexFunc(people, func(p *person) bool { return p.status().Carrying })]
	s.hush()
	s.allArrive(10 * time.Second)
	s.wait(5 * time.Second)
	s.cut(carrier)
	carrier.kill()
	carrier.restart()
	s.within(90*time.Second, "all has expired", func() bool { return carrier.channel.First() == carrier.channel.End() })
}
