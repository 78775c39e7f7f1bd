package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// In each of these stories a node has the same files and packets as in another, in which what it does is right.
// journal/limits-that-were-bugs.md has the pairs, and each test asserts what docs/limits.md says of its story.
// The last one is an open bug instead, and is expected to fail.

func TestRestoredAuthorThatWritesAheadOfAForgottenMessage(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, hal := s.trio()
	s.wait(time.Minute)
	snapshot := ann.backUp()
	bob.kill()
	first := ann.say("pay 5")
	hal.hears(time.Minute, first)
	hal.kill()
	ann.restore(snapshot)
	bob.restart()
	bob.hears(time.Minute, ann.say("cancel that"))
	hal.restart()
	bob.hears(time.Minute, first)
	e, err := bob.channel.Get(first)
	s.expect(err == nil, "Bob can read it: %v", err)
	s.expect(e.Late && bob.copies("pay 5") == 1, "he has it once, after its author's later message, and marked")
	s.within(5*time.Minute, "Ann's status names it as overtaken", func() bool { return slices.Contains(ann.status().Overtaken, first) })
}

func TestCopyThatSendsItsOriginalsKeyAndTextAnew(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	backup := ann.archive()
	first := ann.sendWhenFree(time.Minute, "1", "ok")
	tablet := ann.beside(backup)
	tablet.hears(time.Minute, first)
	again := tablet.sendWhenFree(5*time.Minute, "1", "ok")
	bob.hears(time.Minute, again)
	s.expect(again == first && bob.copies("ok") == 1, "the copy's send counts as a retry: it gives %v, and the text shows %d times", again, bob.copies("ok"))
}

func TestRetryOfAFirstTryOfFormat1AfterANewSendOfItsText(t *testing.T) {
	t.Parallel()
	ann, bob, first := copyOfFormat1(t)
	ann.doubts("a new key", "pay 5", first)
	bob.hears(time.Minute, ann.sendWhenFree(0, "another new key", "pay 5"))
	bob.hears(time.Minute, ann.sendWhenFree(0, "key", "pay 5"))
	ann.sendWhenFree(0, "key", "pay 5")
	ann.story.allArrive(time.Minute)
	ann.story.expect(bob.copies("pay 5") == 3, "the first retry posts again and the second does not, so the text shows 3 times, not %d", bob.copies("pay 5"))
}

func TestLeaversAndANewcomerThatNobodyNames(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	id := ann.say("last words")
	s.allArrive(time.Minute)
	cat := s.newcomer()
	s.cut(cat)
	cat.restart()
	s.leaveInTurn(ann, bob)
	s.heal()
	s.wait(5 * time.Minute)
	s.expect(ann.gone() && bob.gone(), "the leavers have deleted their copies")
	s.expect(!cat.has(id), "the member that joined offline finds the channel empty")
	cat.say("anybody here?")
}

func TestLastLeaverAfterAMemberHasVanished(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, cat := s.trio()
	cat.kill()
	ann.say("last words")
	s.allArrive(time.Minute)
	s.leaveInTurn(ann, bob)
	s.wait(longerThanEveryTimeout)
	s.expect(!bob.gone(), "the last leaver keeps its copy for the member that has vanished")
	s.expect(bob.discard() == nil && bob.gone(), "Discard deletes it")
}

func TestMessagesThatEveryOtherMemberHasSkipped(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.join()
	for range 5 {
		ann.say("before Bob")
		s.wait(time.Minute)
	}
	s.joinFromNow()
	s.wait(longerThanEveryTimeout)
	status := ann.status()
	s.expect(status.Outbox > 0 && status.Stranded == status.Outbox, "the skipped messages stay unconfirmed, and show as stranded")
	s.join()
	s.within(5*time.Minute, "a member that wants history confirms them", func() bool { return ann.status().Outbox == 0 })
}

func TestLoneServerWithNoIntroducerThatWasCutOff(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true, noIntroducer: true})
	server := s.newcomer()
	server.config.Advertise = server.socketAddr()
	server.restart()
	people := s.gather(3)
	ann, bob, cat := people[0], people[1], people[2]
	s.within(time.Minute, "the server is a witness", func() bool { return server.channel.IsWitness(server.clock) })
	for _, p := range people {
		p.sleep()
	}
	s.wait(time.Minute)
	s.cut(server)
	ann.wake()
	cat.wake()
	news := ann.say("news")
	cat.hears(time.Minute, news)
	ann.kill()
	cat.kill()
	s.heal()
	bob.wake()
	s.within(time.Minute, "Bob's Sync ends", bob.sync())
	s.expect(server.channel.IsWitness(server.clock) && !bob.has(news), "the server has not noticed the cut, and vouches")
	ann.restart()
	bob.hears(5*time.Minute, news)
}

func TestLastLeaverAfterAnUnmetNewcomerHasLeft(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, _ := lastMember(s)
	ann.kill()
	cat := s.join()
	s.wait(10 * time.Second)
	cat.kill()
	ann.restart()
	ann.depart()
	s.wait(time.Minute)
	ann.sleep()
	cat.restart()
	s.wait(10 * time.Second)
	cat.quit()
	s.wait(time.Minute)
	ann.wake()
	s.wait(10 * time.Minute)
	s.expect(ann.gone(), "after ten minutes, the last leaver has ended")
}

func TestSeedInWhichAGapIsGivenUpAsANeighbourGetsItsAncestors(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, Owned: true, MockCiphers: true}.Try(budgeted(t), 91013370)
	unmet.Bound(t, err == nil, "a newcomer gives up what its neighbour has logged 0.1 s before: %.200v", err)
}
