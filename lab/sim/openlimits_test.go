package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// In each of these stories a node has the same files and packets as in another, in which what it does is right.
// journal/limits-that-were-bugs.md has the pairs.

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
	unmet.Bound(t, e.Late, "the message that comes after its author's later one is marked: %v", e.Late)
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
	bob.hears(time.Minute, tablet.sendWhenFree(5*time.Minute, "1", "ok"))
	unmet.Bound(t, bob.copies("ok") == 2, "two sends of a copy without NewDevice and its original show the text %d times", bob.copies("ok"))
}

func TestRetryOfAFirstTryOfFormat1AfterANewSendOfItsText(t *testing.T) {
	t.Parallel()
	ann, bob, first := copyOfFormat1(t)
	ann.doubts("a new key", "pay 5", first)
	bob.hears(time.Minute, ann.sendWhenFree(0, "another new key", "pay 5"))
	if id, err := ann.send("key", "pay 5"); err == nil {
		bob.hears(time.Minute, id)
	}
	unmet.Bound(t, bob.copies("pay 5") == 2, "two sends and a retry show the text %d times", bob.copies("pay 5"))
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
	unmet.Bound(t, cat.has(id), "a member that joined offline gets what all the others have left behind: %v", cat.has(id))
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
	unmet.Bound(t, bob.gone(), "the last leaver has ended: %v", bob.gone())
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
	s.expect(status.Stranded == status.Outbox, "what is unconfirmed shows as stranded")
	unmet.Bound(t, status.Outbox == 0, "%d messages stay unconfirmed", status.Outbox)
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
	vouches := server.channel.IsWitness(server.clock)
	unmet.Bound(t, !vouches || bob.has(news), "the server vouches though it lacks a message: %v", vouches)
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
	unmet.Bound(t, ann.gone(), "after ten minutes, the last leaver has ended: %v", ann.gone())
}

func TestSeedInWhichAGapIsGivenUpAsANeighbourGetsItsAncestors(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, Owned: true, MockCiphers: true}.Try(budgeted(t), 91013370)
	unmet.Bound(t, err == nil, "a newcomer gives up what its neighbour has logged 0.1 s before: %.200v", err)
}
