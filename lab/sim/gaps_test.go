package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// outlasted returns a member with a limit that is down, after two others have trimmed what it missed.
func outlasted(s *story) (phone, alice *person) {
	s.Helper()
	s.invite.RetainBytes = storageCap
	alice, _, phone = s.trio()
	phone.hears(10*time.Second, alice.say("see you"))
	phone.kill()
	overrun(s, alice)
	return phone, alice
}

func TestPhoneThatIsNeverOnlineForLongPassesAGap(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sleeps, trimming bool }{
		"it sleeps": {sleeps: true}, "it is killed": {}, "it is killed, and the others trim on": {trimming: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			phone, alice := outlasted(s)
			phone.restart()
			for turn := 0; ; turn++ {
				s.expect(turn < 8, "eight stays of 12 s are enough")
				news := alice.say("news")
				if s.wait(12 * time.Second); phone.has(news) {
					return
				}
				if c.sleeps {
					phone.do(func() { phone.node.Sleep(phone.clock) })
					s.wait(time.Minute)
					phone.do(func() { phone.node.Wake(phone.clock) })
					continue
				}
				phone.kill()
				if s.wait(time.Minute); c.trimming {
					for range 100 {
						alice.say(strings.Repeat("x", storageCap/50))
					}
					s.wait(5 * time.Second)
				}
				phone.restart()
			}
		})
	}
}

func lateCount(p *person) (count int) {
	for _, id := range p.log {
		if entry, err := p.channel.Get(id); err == nil && entry.Late {
			count++
		}
	}
	return count
}

func TestNewcomersFirstMessageIsNotMarkedLateAfterAnOldCite(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	keeper, away := s.pair()
	for range 20 {
		away.hears(time.Minute, keeper.say("old news"))
	}
	s.cut(away)
	for range 1200 {
		keeper.say("more")
	}
	bob := s.joinFromNow()
	reply := away.say("from the train")
	s.heal()
	bob.hears(time.Minute, reply)
	s.expect(lateCount(bob) == 1, "one look shows the old cite to be history, and not %d", lateCount(bob))

	carol := s.newcomer()
	s.cut(carol)
	carol.restart()
	hello := carol.say("hello, I am new")
	s.heal()
	bob.hears(time.Minute, hello)
	entry, err := bob.channel.Get(hello)
	s.expect(err == nil && !entry.Late, "it is unmarked: %v", err)
}

// Neither newcomer can know that there is history, until the member that has trimmed it is back.
func TestMemberThatJoinedFromNowAmongNewcomersIsNotBlockedByOldHistory(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = 3 * time.Second
	alice, bob := s.pair()
	bob.hears(time.Minute, alice.say(strings.Repeat("old news", 3)))
	s.wait(time.Minute)
	alice.kill()
	bob.kill()
	s.invite.RetainAge, s.invite.FromNow = 0, true
	_, second := s.pair()
	s.wait(5 * time.Minute)
	alice.restart()
	second.hears(2*time.Minute, alice.say("news"))
}

func TestMessageThatWaitsForTheCarrierIsNotMissing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(6)
	s.chatter(40, people...)
	s.wait(10 * time.Second)
	rest := except(people, s.soleCarrier(people))
	author, reader := rest[0], rest[1]
	s.chatter(40, reader)
	s.cut(author)
	s.wait(time.Second)
	for range 3900 {
		author.post(strings.Repeat("x", 4000))
	}
	s.heal()
	s.wait(4 * time.Second)
	reader.do(func() { reader.channel.Sync(reader.clock) })
	s.wait(36 * time.Second)
	s.expect(author.status().Outbox > 0, "the backlog is still there")
	s.expect(every(people, func(p *person) bool { return p.alarms == 0 }), "nobody has called it missing")
}

// Each newcomer starts from the one before, whose log is empty.
func TestStartIsPassedOnByAMemberThatHasNoMessage(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = 3 * time.Second
	alice, bob := s.pair()
	for i := range 20 {
		bob.hears(time.Minute, alice.say(fmt.Sprint("old news ", i)))
	}
	s.wait(time.Minute)
	s.invite.RetainAge = 0
	first := s.joinFromNow()
	alice.kill()
	bob.kill()
	s.wait(time.Minute)
	second := s.joinFromNow()
	s.expect(second.status().Floor == first.status().Floor, "they have one start")
	alice.restart()
	second.hears(20*time.Second, alice.say("news"))
	s.expect(second.status().Skipped == 0, "it needs no gap for that")
}

func TestOneAppsGivingUpIsNoConsentForAnother(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	alice, bob := s.pair()
	s.invite.RetainBytes = storageCap
	carol, _ := s.pair()
	question, _, _ := strand(s, alice)
	s.wait(inFlight)
	alice.kill()
	s.within(2*searchTime, "it is missing", func() bool { return bob.missing[question] })
	bob.giveUpMissing()
	s.throughout(30*time.Minute, "Carol waits for her own app", func() bool { return carol.status().Skipped == 0 })
}

// Nothing in the log of the newcomer's only neighbour cites the history.
func TestNewcomerLearnsOfHistoryFromAMemberThatSkippedItAll(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = 3 * time.Second
	alice, bob := s.pair()
	last := alice.say("old news")
	bob.hears(time.Minute, last)
	s.wait(time.Minute)
	s.invite.RetainAge = 0
	s.joinFromNow()
	alice.kill()
	bob.kill()
	carol := s.join()
	s.within(2*time.Minute, "she is told that there is history", func() bool {
		status := carol.status()
		return slices.Contains(status.Gaps, last) || slices.Contains(status.Missing, last)
	})
}

// The others have forgotten the heights of Alice's branch. Walking it from its head takes a round trip for each message.
func TestLongBranchUnderTheWatermarkArrivesBeforeItsHoldersTrimIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	people := s.gather(4)
	alice, witness, bob := people[0], people[1], people[2]
	alice.say("hello")
	s.allArrive(10 * time.Second)
	s.cut(alice, witness)
	var branch []wire.ID
	for range 600 {
		branch = append(branch, alice.say("the last word"))
		s.wait(200 * time.Millisecond)
	}
	witness.hears(10*time.Second, branch...)
	forgetIDs(s, bob)
	s.heal()
	s.chatter(30, bob)
	s.within(2*time.Minute, "the sides are linked", func() bool { return len(bob.status().Neighbours) > 1 })
	bob.hears(20*time.Second, branch...)
	s.expect(bob.status().Skipped == 0, "Bob has skipped nothing")
}

func TestLongBranchUnderAStartArrivesQuicklyAndWithoutTheHistoryBesideIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, witness, keeper := s.trio()
	s.cut(alice, witness)
	var branch []wire.ID
	for range 600 {
		branch = append(branch, alice.say("the last word"))
		keeper.say("old news")
		keeper.say("old news")
		s.wait(500 * time.Millisecond)
	}
	bob := s.joinFromNow()
	s.heal()
	keeper.hears(3*time.Minute, branch...)
	bob.hears(15*time.Second, branch...)
	s.expect(len(bob.log) <= len(branch)+10, "of the history Bob has only a few heads, and not %d", len(bob.log)-len(branch))
}

// The rogue stands for a carrier that has packed Ann's last message again, and for an author who cites that bundle.
func TestBundleThatHoldsAFormerHeadBlocksNoMemberThatJoinsAgainFromNow(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob := s.pair()
	first := ann.say("first")
	s.allArrive(time.Minute)
	ann.quit()
	entry, err := bob.channel.Get(first)
	s.expect(err == nil, "Bob has it: %v", err)
	r := s.rogue()
	packed := wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{entry.Message})
	r.push(packed, r.tellAll)
	for range 600 {
		bob.say("news")
	}
	ann.invite.FromNow = true
	ann.comeBack()
	s.wait(time.Minute)
	reply := r.write(8, packed.ID)
	r.push(reply, r.tellAll)
	ann.hears(time.Minute, reply.ID)
	s.expect(!ann.has(first), "she does not get her old message")
}

// gapTakesHeldAncestor has a reader and a holder return together to a gap, with no link between them. So long after that,
// the holder gets an ancestor of the gap from a member that only it can reach. The result is whether the holder had
// that when the reader gave up, and whether the reader got it.
func gapTakesHeldAncestor(t *testing.T, after time.Duration) (held, got bool) {
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = 3 * time.Second
	alice, bob := s.pair()
	s.invite.RetainAge = 0
	source, holder := s.pair()
	s.invite.RetainAge = time.Hour
	reader := s.join()
	alice.say("hello")
	s.allArrive(time.Minute)
	reader.kill()
	holder.kill()
	ancestor := alice.say("the ancestor")
	s.allArrive(time.Minute)
	source.kill()
	for range 5 {
		alice.say("soon trimmed")
	}
	s.wait(time.Minute)

	apart := [][2]int{{source.index, alice.index}, {source.index, bob.index}, {source.index, reader.index}, {holder.index, reader.index}}
	s.reaches = func(from, to int) bool {
		return !slices.Contains(apart, [2]int{from, to}) && !slices.Contains(apart, [2]int{to, from})
	}
	holder.restart()
	reader.restart()
	s.wait(after)
	s.expect(reader.status().Skipped == 0, "the reader still searches")
	source.restart()
	s.within(searchTime, "the reader gives up", func() bool { return reader.status().Skipped > 0 })
	held = holder.has(ancestor)
	s.wait(searchTime)
	return held, reader.has(ancestor)
}

// A head is offered only once it has stood still, which may be after the search has ended.
func TestGapTakesNoAncestorThatAConnectedMemberHasJustFetched(t *testing.T) {
	t.Parallel()
	if held, got := gapTakesHeldAncestor(t, 10*time.Second); !held || !got {
		t.Errorf("early in the search, the holder has the ancestor: %v, and the reader gets it: %v", held, got)
	}
	for after := 27 * time.Second; after <= 33*time.Second; after += time.Second / 2 {
		if held, got := gapTakesHeldAncestor(t, after); held && !got {
			t.Errorf("after %v, a connected member holds the ancestor at the give-up, and the reader never gets it", after)
		}
	}
}

// returnBeforeTheKeeper has a phone with a limit search for a message that never spread, and lies under its floor.
// An hour later it returns from an absence, 15 s before the only member that has kept what it missed.
func returnBeforeTheKeeper(t *testing.T, midSearch func(phone *person)) (phone, keeper *person) {
	s := newStory(t, setting{})
	gone, keeper := s.pair()
	s.invite.RetainBytes = storageCap
	alice, phone := s.pair()
	s.blackhole(keeper, alice, phone)
	question := gone.say("question")
	s.wait(2 * time.Second)
	s.cut(gone)
	s.forget(question, gone.say("follow-up"))
	overrun(s, alice)
	s.heal()
	s.within(2*time.Minute, "the follow-up is parked", func() bool { return phone.status().Parked > 0 })
	gone.kill()
	s.wait(20 * time.Second)
	midSearch(phone)
	s.wait(time.Hour)
	s.expect(slices.Contains(phone.status().Missing, question) && phone.status().Skipped == 0, "the question is missing, and nothing is given up")

	s.cut(phone)
	last := overrun(s, alice)
	keeper.hears(time.Minute, last)
	s.wait(time.Minute)
	keeper.kill()
	s.heal()
	s.within(time.Minute, "the phone is back", func() bool { return len(phone.status().Neighbours) > 0 })
	s.wait(15 * time.Second)
	keeper.restart()
	phone.hears(2*time.Minute, last)
	return phone, keeper
}

func TestInterruptedSearchForALostMessageShortensNoLaterOne(t *testing.T) {
	t.Parallel()
	if phone, keeper := returnBeforeTheKeeper(t, func(*person) {}); !phone.has(keeper.log...) {
		t.Errorf("a phone that stayed awake gets %d of %d messages", len(phone.log), len(keeper.log))
	}
	phone, keeper := returnBeforeTheKeeper(t, func(p *person) {
		p.do(func() { p.node.Sleep(p.clock) })
		p.story.wait(time.Minute)
		p.do(func() { p.node.Wake(p.clock) })
	})
	if !phone.has(keeper.log...) {
		t.Errorf("a phone that slept gets %d of the keeper's %d messages, want all", len(phone.log), len(keeper.log))
	}
}
