package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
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
	t.Parallel()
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
	t.Parallel()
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

// longAbsence has Carol fill her outbox while she is cut off, and the others trim all that she has seen.
func longAbsence(t *testing.T, seed int64) (s *story, alice, bob, carol *person, saved []wire.ID) {
	t.Helper()
	s = newStory(t, setting{seed: seed})
	s.invite.RetainBytes = storageCap
	alice, bob, carol = s.trio()
	s.cut(carol)
	for text := strings.Repeat("x", wire.MaxText); ; {
		id, err := carol.send("", text)
		if err != nil {
			break
		}
		saved = append(saved, id)
	}
	for range 2000 {
		alice.say(strings.Repeat("x", 300))
	}
	return s, alice, bob, carol, saved
}

// One receipt confirms a message after 10 s, so a slower reader may still be fetching when the outbox is empty.
func TestFullOutboxFromBeforeEverybodysFloorDrains(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{0, 102, 105, 115, 117, 122, 123} {
		s, alice, bob, carol, saved := longAbsence(t, seed)
		s.heal()
		s.within(3*time.Minute, "her outbox is empty", func() bool { return carol.status().Outbox == 0 })
		s.within(time.Minute, "the others have read it all, and her disk is near its cap again", func() bool {
			return alice.has(saved...) && bob.has(saved...) && carol.disk.Usage() < 3*storageCap
		})
	}
}

// The others got her last messages before the cut, and have forgotten even their IDs when she asks for receipts.
func TestMessagesThatTheirReadersHaveLongForgottenAreConfirmed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		offline int
		rate    float64
		gap     bool
	}{{0, 300, false}, {20, 300, false}, {20, 1, true}} {
		s := newStory(t, setting{})
		s.invite.RetainBytes = storageCap
		people := s.gather(4)
		alice, bob, carol := people[0], people[1], people[2]
		s.chatter(c.rate, alice, bob, carol)
		s.wait(10 * time.Second)
		s.reaches = func(_, to int) bool { return to != carol.index }
		s.wait(200 * time.Millisecond)
		s.hush()
		bob.hears(10*time.Second, carol.say("can you hear me?"))
		s.cut(carol)
		for range c.offline {
			carol.say("written offline")
		}
		forgetIDs(s, alice)
		if c.gap { // a receipt from the only reader then speaks for no earlier message
			s.cut(bob)
			forgetIDs(s, alice)
			s.heal(bob)
			bob.hears(2*time.Minute, alice.say("welcome back"))
			alice.kill()
			people[3].kill()
		}
		s.expect(carol.status().Outbox > c.offline, "she has not heard that they have her messages")
		s.reaches = nil
		s.heal()
		s.within(2*time.Minute, "her outbox is empty", func() bool { return carol.status().Outbox == 0 })
	}
}

func TestFullOutboxFromBeforeEverybodysFloorReachesAllWhileItIsKept(t *testing.T) {
	t.Parallel()
	s, alice, bob, carol, saved := longAbsence(t, 0)
	s.wait(5 * time.Second)
	s.expect(alice.status().Floor > 0 && bob.status().Floor > 0, "both readers have trimmed")
	alice.retain(0, 0)
	bob.retain(0, 0)
	s.heal()
	s.within(3*time.Minute, "her outbox is empty, and the others have read it all", func() bool {
		return carol.status().Outbox == 0 && alice.has(saved...) && bob.has(saved...)
	})
}

// The message that Bob has skipped stays in Alice's outbox, long after her log has forgotten it.
func TestStrandedMessageThatIsTrimmedHoldsUpNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice := s.join()
	for range 3 {
		alice.say("before Bob")
		s.wait(time.Second)
	}
	bob := s.joinFromNow()
	s.within(time.Minute, "a message is stranded", func() bool { return alice.status().Stranded > 0 })
	forgetIDs(s, bob)
	said := alice.say("hello")
	alice.hears(10*time.Second, said, bob.say("hello"))
	bob.hears(10*time.Second, said)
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
	t.Parallel()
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
	for _, lost := range [][]string{{"floor"}, {"floor", "floor2"}} {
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
		bob.lose(func(name string) bool { return slices.Contains(lost, path.Base(name)) })
		s.heal()
		archive.hears(time.Minute, said)

		bob.restart()
		s.within(2*time.Minute, "Bob has it, or reports it if no copy is left", func() bool {
			return bob.has(said) || len(lost) > 1 && slices.Contains(bob.status().Gaps, said)
		})
	}
}

// copyBack has Alice write from a copy of her folder that is older than all that Bob remembers, with her clock off by skew.
// Since the copy, she has also written so many bursts of one message.
func copyBack(s *story, alice *person, skew time.Duration, bursts int) (stale wire.ID) {
	s.Helper()
	backup := alice.backUp()
	for range bursts {
		alice.say("now and then")
		s.wait(2 * time.Minute)
	}
	forgetIDs(s, alice)
	s.cut(alice)
	alice.restore(backup)
	alice.skew = skew
	stale = alice.say("from an old backup")
	s.heal()
	return stale
}

func TestRestoredAuthorThatIsOlderThanTheRecordIsHeard(t *testing.T) {
	t.Parallel()
	// Either a right clock or a list of all her bursts shows that the message is new.
	for skew, bursts := range map[time.Duration]int{0: cut.MaxBursts + 1, -time.Hour: 0} {
		s := newStory(t, setting{})
		archive := s.join()
		s.invite.RetainBytes = storageCap
		alice, bob := s.pair()
		stale := copyBack(s, alice, skew, bursts)
		archive.hears(time.Minute, stale)
		bob.hears(time.Minute, stale, archive.say("reply"))
		s.wait(2 * time.Minute)
		s.expect(bob.status().Skipped == 0, "Bob reports %v", bob.status().Gaps)
	}
}

// Both copies write at the same height. A member that is catching up gets the second message at once, since it is a
// head, and has forgotten its ID when history brings the first.
func TestMessagesOfTwoCopiesArriveInEitherOrder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	archive, _ := s.pair()
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	alice.say("before the backup")
	s.allArrive(10 * time.Second)
	bob.kill()
	backup := alice.backUp()
	var said []wire.ID
	for _, text := range []string{"from the first copy", "from the second"} {
		alice.kill()
		forgetIDs(s, archive)
		s.chatter(100, archive)
		s.wait(5 * time.Second)
		alice.restore(backup)
		said = append(said, alice.say(text))
		archive.hears(time.Minute, said...)
		s.hush()
	}
	bob.restart()
	for _, p := range []*person{alice, bob} {
		p.hears(2*time.Minute, said...)
		s.expect(p.status().Skipped == 0, "phone %d reports %v", p.index, p.status().Gaps)
	}
}

func TestRestoredAuthorWhoseClockIsWrongTooIsReportedByID(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	_, alice := s.pair()
	s.invite.RetainBytes = storageCap
	bob := s.join()
	stale := copyBack(s, alice, -24*time.Hour, cut.MaxBursts+1)
	s.within(2*time.Minute, "Bob is told of it", func() bool { return slices.Contains(bob.status().Gaps, stale) })
	bob.losePower()
	bob.restart()
	s.expect(!bob.has(stale) && slices.Contains(bob.status().Gaps, stale), "that is for good: %v", bob.status().Gaps)
}

// The rogue stands for a carrier that packs a new message, one that it is handed again, and one from an old copy of a folder.
func TestPackedBundleUnderTheWatermarkGivesExactlyItsNewMessages(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	first := func(date uint64) *wire.Bundle {
		return wire.NewDated(storySecret.Channel(), historian, wire.Nonce{}, date, nil, nil)
	}
	r, original := s.rogue(), first(1)
	r.push(original, r.tellAll)
	bob.hears(10*time.Second, original.ID)
	forgetIDs(s, alice)

	before, stale, fresh := len(bob.log), first(2), r.write(8)
	r.push(wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&original.Messages[0], &stale.Messages[0], &fresh.Messages[0]}), r.tellAll)
	bob.hears(10*time.Second, stale.ID, fresh.ID)
	s.expect(len(bob.log) == before+2 && bob.status().Skipped == 0, "Bob got %d messages, and reports %v", len(bob.log)-before, bob.status().Gaps)

	// Bob has seen that the original is old, and need not fetch it to see that again.
	reply := r.write(8, original.ID)
	r.push(reply, r.tellAll)
	bob.hears(time.Second, reply.ID)
}

func TestCarrierWithRetentionIsHeardAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	bob.say(strings.Repeat("x", wire.MaxText))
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	for name, then := range map[string]func(s *story, bob *person){
		"nothing":         func(*story, *person) {},
		"bob in a tunnel": func(s *story, bob *person) { s.cut(bob); s.wait(2 * time.Minute); s.heal() },
		"short tunnel":    func(s *story, bob *person) { s.cut(bob); s.wait(15 * time.Second); s.heal() },
		"bob restarts":    func(_ *story, bob *person) { bob.kill(); bob.restart() },
		"cut with alice":  nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestAgeLimitFirstSetOnAFormerCarrierWithNobodyInReach(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		s := newStory(t, setting{})
		people := s.gather(8)
		s.chatter(100, people...)
		s.wait(10 * time.Second)
		carrier := people[slices.IndexFunc(people, func(p *person) bool { return p.status().Carrying })]
		s.hush()
		s.allArrive(10 * time.Second)
		s.wait(5 * time.Second)
		s.cut(carrier)
		if restarts {
			carrier.kill()
			carrier.restart()
		}
		carrier.retain(0, time.Minute)
		s.within(90*time.Second, "all has expired", func() bool { return carrier.channel.First() == carrier.channel.End() })
	}
}

func TestCarrierThatIsCutOffMidStreamKeepsOnlyWhatIsUnproven(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(8)
	s.chatter(100, people...)
	s.wait(30 * time.Second)
	carrier := people[slices.IndexFunc(people, func(p *person) bool { return p.status().Carrying })]
	s.cut(carrier)
	s.hush()
	s.wait(2 * time.Minute)
	carrier.retain(0, time.Minute)
	s.within(time.Minute, "most has expired", func() bool { return carrier.channel.First().Index > carrier.channel.End().Index/2 })
}

func TestWhatAnAuthorWroteWhileAwayIsConfirmedBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	people := s.gather(5)
	s.chatter(100, people...)
	s.wait(5 * time.Second)
	away := except(people, s.soleCarrier(people))[0]
	s.hush()
	s.chatter(100, except(people, away)...)
	s.cut(away)
	said := []wire.ID{away.post("one"), away.post("two")}
	s.wait(time.Minute)
	s.heal()
	s.within(15*time.Second, "they are confirmed", func() bool { return away.has(said...) && away.status().Outbox == 0 })
	s.expect(!away.status().Synced, "it still waits for history that all have trimmed")

	// After a start it may be an older copy, whose new messages would hide forgotten ones if they were logged first.
	away.kill()
	away.restart()
	early := away.post("three")
	except(people, away)[0].hears(10*time.Second, early)
	s.throughout(5*time.Second, "that one waits for the catch-up", func() bool { return !away.has(early) })
}
