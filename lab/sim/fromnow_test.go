package sim

import (
	"crypto/ed25519"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/fixture"
)

// deepHistory is a phone that holds a long history of single messages.
var deepHistory = sync.OnceValue(func() copyOfPhone {
	return phoneWith(storyCodec, fixture.Pack(storySecret.Channel(), 1, func(yield func(ed25519.PrivateKey, []byte) bool) {
		for i := 0; i < 5000 && yield(historian, []byte("old news")); i++ {
		}
	}))
})

// joinFromNow starts a member that skips the history, and waits until its log has begun.
func (s *story) joinFromNow() *person {
	s.Helper()
	p := s.newcomer()
	p.invite.FromNow = true
	p.restart()
	s.within(time.Minute, "its log has begun", func() bool { return p.status().Floor > 0 && p.status().Synced })
	return p
}

func TestMemberThatJoinsFromNowGetsWhatAuthorsWhoAreBehindWriteLater(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _, away := s.trio()
	s.cut(away)
	for range 29 {
		alice.say("old news")
	}
	s.wait(time.Second) // so that the newest has a bundle to itself
	newest := alice.say("old news")
	s.wait(5 * time.Second)
	bob := s.joinFromNow()
	bob.losePower()
	bob.restart()

	hasty := s.newcomer()
	hasty.restart()
	said := []wire.ID{hasty.say("build passed"), away.say("from the tunnel"), away.say("still in it")}
	s.heal()
	bob.hears(time.Minute, said...)
	s.expect(len(bob.log) == 4 && bob.log[0] == newest && bob.status().Skipped == 0, "Bob has the newest old message and the three new ones")
	page, err := bob.channel.ReadBefore(bob.position, make([]store.Entry, 0, 100))
	s.expect(err == nil && len(page) == 3, "paging back stops where his log begins: %d, %v", len(page), err)
}

// The newest bundle holds several messages.
func TestMemberThatJoinsFromNowJustAfterABurstGetsOnlyItsEnd(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _, away := s.trio()
	s.cut(away)
	var old []wire.ID
	for range 30 {
		old = append(old, alice.say("old news"))
	}
	s.wait(5 * time.Second)
	bob := s.joinFromNow()
	said := []wire.ID{away.say("from the tunnel"), away.say("still in it")}
	s.heal()
	bob.hears(time.Minute, said...)
	extra := len(bob.log) - len(said)
	s.expect(extra > 0 && extra < len(old) && slices.Equal(bob.log, slices.Concat(old[len(old)-extra:], said)) && bob.status().Skipped == 0,
		"Bob has the end of the burst with no hole, and then the new ones")
	s.expect(extra == 1, "he gets %d old messages, want only the newest", extra)
}

func TestMemberThatJoinsFromNowGetsWhatANewcomerToALongHistoryWrites(t *testing.T) {
	t.Parallel()
	for _, present := range []bool{true, false} {
		s := newStory(t, setting{})
		alice := s.newcomer()
		alice.restore(deepHistory())
		bob := s.joinFromNow()
		s.expect(len(bob.log) == 1 && bob.status().Skipped == 0, "Bob has only the newest old message")
		s.expect(bob.disk.Usage() < deepHistory().disk.Usage(), "he did not fetch it all")
		if !present {
			bob.kill()
		}

		hasty := s.newcomer()
		s.cut(hasty)
		hasty.restart()
		early := hasty.say("before catching up")
		s.heal()
		alice.hears(time.Minute, early)
		reply := alice.say("welcome")
		if !present {
			bob.restart()
		}
		bob.hears(time.Minute, early, reply)
		s.expect(len(bob.log) == 3 && bob.status().Skipped == 0, "Bob has no history, and skipped nothing new: %d", bob.status().Skipped)
	}
}

func TestMemberThatJoinsFromNowKeepsItsOwnMessagesInOrder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice := s.newcomer()
	alice.restore(deepHistory())
	bob := s.newcomer()
	bob.invite.FromNow = true
	bob.restart()
	first := bob.say("written with nothing to cite, so under the history that he skips")
	s.within(time.Minute, "it is confirmed", func() bool { return bob.status().Outbox == 0 })
	bob.kill()
	bob.restart()
	second := bob.say("written after")

	alice.hears(time.Minute, first, second)
	page, err := alice.channel.Read(alice.channel.First(), make([]store.Entry, 0, 6000))
	s.expect(err == nil && slices.Contains(page[len(page)-1].Message.Deps, first), "the second cites the first")
}

func TestMemberThatJoinsABusyChannelFromNowGetsAllThatFollows(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 16})
	people := s.gather(12)
	s.chatter(busyRate, people...)
	s.wait(20 * time.Second)
	before := len(s.saved)
	bob := s.newcomer()
	bob.invite.FromNow = true
	bob.restart()
	s.within(10*time.Second, "Bob has a neighbour", func() bool { return len(bob.status().Neighbours) > 0 })
	owed := len(s.saved)
	s.wait(10 * time.Second)
	s.hush()
	bob.hears(10*time.Second, s.saved[owed:]...)
	s.expect(!bob.has(s.saved[before/2]) && bob.status().Skipped == 0, "he has no history, and no gap: %d", bob.status().Skipped)
}

func TestHistoryReachesANewcomerThroughAMemberThatSkippedIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noIntroducer: true})
	alice := s.newcomer()
	alice.restore(deepHistory())
	between := s.joinFromNow()
	newcomer := s.newcomer()
	s.reaches = func(from, to int) bool { return from == between.index || to == between.index }
	newcomer.invite.Members = []netip.AddrPort{between.socketAddr()}
	newcomer.restart()
	s.within(3*time.Minute, "the newcomer has it all", func() bool { return len(newcomer.log) == len(alice.log) })
	s.expect(newcomer.alarms == 0 && newcomer.status().Floor == 0, "nothing was missing or given up")
}

// The author dies before it can learn that it is an older copy, so only its last message is named to the newcomer.
func TestMemberThatJoinedFromNowGetsTheWholeRunOfARestoredAuthor(t *testing.T) {
	t.Parallel()
	for trial := range int64(8) {
		s, wrongClock := newStory(t, setting{seed: trial % 4}), trial < 4
		alice, keeper := s.pair()
		backup, stale := alice.backUp(), keeper.backUp()
		for range cut.MaxBursts + 10 { // so many that his start lists only the latest exactly
			alice.say("old news")
			s.wait(2 * time.Minute)
		}
		s.allArrive(10 * time.Second)
		bob := s.joinFromNow()
		s.cut(alice, keeper)
		alice.restore(backup)
		keeper.restore(stale)
		if wrongClock {
			alice.skew = -24 * time.Hour
		}
		run := []wire.ID{alice.say("one"), alice.say("two"), alice.say("three")}
		keeper.hears(time.Minute, run...)
		alice.kill()
		s.heal()
		bob.hears(2*time.Minute, run...)
		entry, err := bob.channel.Get(run[0])
		s.expect(err == nil && entry.Late == wrongClock, "what its start covers is marked, and nothing else: %v", err)
	}
}

// No head names the run: only its last message is cited, by another author, who may be behind too.
func TestMemberThatJoinedFromNowGetsARestoredAuthorsRunThatAnotherAnswers(t *testing.T) {
	t.Parallel()
	for trial := range int64(4) {
		s, behind := newStory(t, setting{seed: trial}), trial%2 == 0
		alice, keeper := s.pair()
		backup, stale := alice.backUp(), keeper.backUp()
		for range 10 {
			alice.say("old news")
		}
		s.allArrive(10 * time.Second)
		bob := s.joinFromNow()
		s.cut(alice)
		alice.restore(backup)
		run := []wire.ID{alice.say("one"), alice.say("two"), alice.say("three")}
		s.cut(alice, keeper)
		if behind {
			keeper.restore(stale)
		}
		keeper.hears(time.Minute, run...)
		alice.kill()
		reply := keeper.say("noted")
		s.wait(inFlight)
		s.heal()
		bob.hears(2*time.Minute, append(run, reply)...)
	}
}

func TestMemberThatLosesTheRecordOfItsStartDoesNotStartAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice := s.join()
	alice.say("old news")
	alice.say("old news")
	bob := s.joinFromNow()
	s.wait(time.Second)
	bob.kill()
	bob.lose(func(name string) bool { return path.Base(name) == "waived" || path.Base(name) == "waived2" })
	said := []wire.ID{alice.say("one"), alice.say("two"), alice.say("three")}
	bob.restart()
	bob.hears(time.Minute, said...)
}

// The newcomer's start must list the last IDs although its source keeps only a few messages.
func TestCiteFromJustBeforeAStartBringsNoHistoryWhereMembersTrim(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	keeper := s.join()
	s.invite.RetainBytes = storageCap
	alice, away := s.pair()
	s.cut(keeper)
	away.hears(time.Minute, alice.say("old news"))
	s.cut(away)
	s.heal(keeper)
	keeper.hears(time.Minute, s.saved...)
	for range 200 {
		keeper.hears(time.Minute, alice.say(strings.Repeat("x", 4000)))
	}
	s.cut(keeper)
	s.wait(time.Minute)
	bob := s.joinFromNow()
	reply := away.say("from the tunnel")
	s.heal()
	bob.hears(time.Minute, reply)
	s.expect(len(bob.log) == 2, "Bob has the newest old message and the reply, and not %d", len(bob.log))
}

// The neighbour from which Bob starts has only the second copy's messages, which are as high as the first's, and later.
func TestMemberThatJoinedFromNowGetsWhatAnEarlierCopyWrote(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, keeper, away := s.trio()
	backup := alice.backUp()
	s.cut(alice, away)
	first := []wire.ID{alice.say("one"), alice.say("two")}
	away.hears(time.Minute, first...)
	alice.restore(backup)
	s.heal(alice)
	for range 4 {
		keeper.hears(time.Minute, alice.say("from the second copy"))
	}
	alice.kill()
	bob := s.joinFromNow()
	s.wait(10 * time.Second)
	reply := away.say("noted")
	s.heal()
	bob.hears(2*time.Minute, append(first, reply)...)
}

func TestFromNowMeansFromTheJoinAndNotTheFirstContact(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]func(s *story, alice *person){
		"a member of long standing": func(*story, *person) {},
		"a member that freezes as it is asked": func(s *story, alice *person) {
			bob := s.people[2]
			s.heal(bob)
			s.within(time.Minute, "they meet", func() bool { return len(bob.status().Neighbours) > 0 })
			s.wait(300 * time.Millisecond)
			alice.pause(true)
			s.wait(2500 * time.Millisecond)
			alice.pause(false)
		},
		"a member whose clock is set forward": func(_ *story, alice *person) { alice.skew += time.Minute },
		"the joiner's clock is set back":      func(s *story, _ *person) { s.people[2].skew -= 10 * time.Second },
		"a later newcomer": func(s *story, alice *person) {
			s.joinFromNow()
			s.reaches = func(from, to int) bool { return from+to != 2 || from == to } // Bob never meets Alice
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			alice, cy := s.pair()
			old := alice.say("old news")
			for range 3 {
				s.wait(2 * time.Second)
				alice.say("old news")
			}
			s.wait(5 * time.Second)
			bob := s.newcomer()
			bob.invite.FromNow = true
			s.cut(bob)
			bob.restart()
			s.wait(time.Second)
			bob.losePower()
			bob.restart()
			var later []wire.ID
			for range 20 {
				later = append(later, alice.say("after the join"))
				s.wait(time.Second)
			}
			cy.kill()
			source(s, alice)
			s.heal(bob)
			s.within(time.Minute, "his log has begun", func() bool { return bob.channel.Settings().Start != nil })
			s.reaches = nil
			bob.hears(2*time.Minute, later...)
			s.expect(len(s.people) > 3 || !bob.has(old), "he has skipped the history, unless his source could not date it")
		})
	}
}

func TestAStartFromNowBorrowsNoLaterGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, cy, dee := s.trio()
	alice.retain(0, 5*time.Second)
	cy.retain(1<<30, 0)
	alice.say("old news")
	s.allArrive(time.Minute)
	s.wait(3 * time.Second)
	bob := s.newcomer()
	bob.invite.FromNow = true
	s.cut(bob)
	bob.restart()
	cy.kill()
	var later []wire.ID
	for range 10 {
		later = append(later, alice.say("after the join"))
		s.wait(time.Second)
	}
	dee.hears(time.Minute, later...)
	s.wait(time.Minute)
	dee.kill()
	alice.retain(1<<30, 0)
	last := alice.say("past the gap")
	cy.restart()
	cy.hears(2*time.Minute, last)
	alice.kill()
	s.heal(bob)
	s.within(2*time.Minute, "his log has begun", func() bool { return bob.channel.Settings().Start != nil })
	dee.restart()
	bob.hears(2*time.Minute, later...)
}

func TestASourceVouchesOnlyForAPastThatItCanDate(t *testing.T) {
	t.Parallel()
	trim := func(s *story, alice *person) *person {
		s.within(time.Minute, "they are confirmed", func() bool { return alice.status().Outbox == 0 })
		s.people[1].kill()
		alice.retain(0, 2*time.Second)
		s.within(time.Minute, "the trim", func() bool { return alice.channel.First() == alice.channel.End() })
		alice.retain(0, time.Hour)
		alice.say("past the trim")
		return alice
	}
	for name, source := range map[string]func(s *story, alice *person) *person{
		"one that trimmed by an earlier limit": trim,
		"one that joined from now a moment later": func(s *story, alice *person) *person {
			s.people[1].kill()
			dan := s.newcomer()
			dan.invite.FromNow = true
			dan.invite.Members = []netip.AddrPort{alice.socketAddr(), s.people[2].socketAddr()}
			dan.restart()
			s.within(time.Minute, "his start", func() bool { return dan.status().Floor > 1 })
			return dan
		},
		"a later newcomer that has passed a gap": func(s *story, alice *person) *person {
			last, dan := trim(s, alice).say("welcome"), s.newcomer()
			dan.invite.Members = []netip.AddrPort{alice.socketAddr(), s.people[2].socketAddr()}
			dan.restart()
			dan.hears(2*time.Minute, last)
			return dan
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{noIntroducer: true})
			alice, cy := s.pair()
			cy.hears(time.Minute, alice.say("old news"))
			s.wait(5 * time.Second)
			bob := s.newcomer()
			bob.invite.FromNow = true
			bob.invite.Members = []netip.AddrPort{alice.socketAddr()}
			s.cut(bob)
			bob.restart()
			s.wait(50 * time.Millisecond)
			later := []wire.ID{alice.say("after the join"), alice.say("after the join")}
			s.cut(bob, source(s, alice))
			s.within(2*time.Minute, "his log has begun", func() bool { return bob.channel.Settings().Start != nil })
			s.expect(bob.channel.Settings().Start.Height <= later[0].Height, "his start covers nothing that was written after his join")
		})
	}
}

func TestAWelcomeAfterExpiredHistoryReachesAMemberFromNow(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, cy := s.pair()
	alice.retain(0, 5*time.Second)
	cy.retain(0, 5*time.Second)
	alice.say("old news")
	s.wait(time.Minute)
	bob := s.newcomer()
	bob.invite.FromNow = true
	bob.restart()
	s.within(time.Minute, "they meet", func() bool { return len(alice.status().Neighbours) > 1 })
	bob.hears(5*time.Second, alice.say("welcome"))
}
