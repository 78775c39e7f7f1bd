package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

// sayUndated has a member send one message as an earlier release would.
func (p *person) sayUndated() wire.ID {
	s := p.story
	p.kill()
	phone := p.backUp()
	id, err := saveUndated(phone)
	s.expect(err == nil, "saving: %v", err)
	p.restore(phone)
	s.said[id] = &utterance{text: []byte(undatedText), author: p.memory, after: slices.Clip(p.past), sentAt: s.world.now}
	s.holes.sent(p.host, 0, id)
	return id
}

// talkForHours writes so much that a cut lists neither the bursts nor the IDs of the time before.
func talkForHours(s *story, p *person) {
	for range cut.MaxBursts + 10 {
		p.say("now")
		p.say("and then")
		s.wait(2 * time.Minute)
	}
}

// Bob's start covers the answer only because a copy of its author's folder has gone further. It does not cover the question.
func TestMemberFromNowGetsWhatACopiedFoldersMessageFollows(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, keeper, carol := s.trio()
	backup := alice.backUp()
	s.cut(alice, carol)
	question := carol.say("the question")
	alice.hears(time.Minute, question)
	carol.hears(time.Minute, alice.sayUndated())
	thanks := carol.say("thanks")
	carol.kill()
	alice.restore(backup)
	s.heal()
	talkForHours(s, alice)
	alice.kill()
	bob := s.joinFromNow()
	keeper.kill()
	carol.restart()
	bob.hears(2*time.Minute, thanks)
	s.expect(bob.has(question), "the question has come first")
}

// datedFork has Carol write some messages behind a partition, of which Dave reads the first so many. Alice answers the last, and Carol thanks her.
// An older copy of Alice's folder then writes so many bursts on the other side. Bob joins there from now, and gets Carol's thanks.
func datedFork(t *testing.T, written, read, bursts int) (bob, dave *person, questions []wire.ID) {
	s := newStory(t, setting{})
	people := s.gather(4)
	alice, keeper, carol, dave := people[0], people[1], people[2], people[3]
	backup := alice.backUp()
	s.cut(alice, carol, dave)
	for i := range written {
		if questions = append(questions, carol.say("a question")); i == read-1 {
			dave.hears(time.Minute, questions...)
			dave.kill()
		}
	}
	alice.hears(time.Minute, questions...)
	carol.hears(time.Minute, alice.say("the answer"))
	thanks := carol.say("thanks")
	carol.kill()
	alice.restore(backup)
	s.heal()
	for range bursts {
		alice.say("from the copy")
		s.wait(2 * time.Minute)
	}
	alice.kill()
	bob = s.joinFromNow()
	keeper.kill()
	carol.restart()
	bob.hears(2*time.Minute, thanks)
	return bob, dave, questions
}

// remark has a member that was away write what follows all that it has, and come back.
func (p *person) remark() wire.ID {
	p.story.cut(p)
	p.restart()
	id := p.say("a good question")
	p.story.heal(p)
	return id
}

func TestMemberFromNowGetsWhatACopiedFoldersRecentMessageFollows(t *testing.T) {
	t.Parallel()
	bob, dave, questions := datedFork(t, 1, 1, 10)
	s := bob.story
	s.expect(bob.has(questions...), "the question has come first")
	newcomer := s.newcomer()
	s.cut(newcomer)
	newcomer.restart()
	hello := newcomer.say("hello, I am new")
	s.heal()
	bob.hears(2*time.Minute, dave.remark(), hello)
	entry, err := bob.channel.Get(hello)
	s.expect(err == nil && !entry.Late, "a low message that was written later is unmarked: %v", err)
}

// Bob cannot tell the answer from plain history once the copy's first bursts are in her chain's row. A story fails at an unmarked reorder.
func TestMemberFromNowAndACopiedFoldersDatedMessage(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 5} {
		bob, dave, questions := datedFork(t, count, count, cut.MaxBursts+10)
		bob.kill()
		bob.restart()
		bob.hears(2*time.Minute, append(questions, dave.remark())...)
	}
}

// Nobody has copied a folder, so nothing under the old cite is new.
func TestOldCiteCostsAMemberFromNowOneFetch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		undated bool
		age     time.Duration
		seed    int64
	}{
		"all is kept": {}, "it is trimmed": {age: time.Hour}, "it is trimmed, and has no date": {true, time.Hour, 0},
		"its author still has a few before it": {true, time.Hour, 3}, "its author trims those meanwhile": {true, time.Hour, 8},
	} {
		s := newStory(t, setting{seed: c.seed})
		s.invite.RetainAge = c.age
		alice, away := s.pair()
		for range 20 {
			alice.say("old news")
		}
		s.wait(30 * time.Minute)
		if c.undated {
			away.hears(time.Minute, alice.sayUndated())
		} else {
			away.hears(time.Minute, alice.say("the last that he reads"))
		}
		s.cut(away)
		reply := away.say("from the train")
		talkForHours(s, alice)
		bob := s.joinFromNow()
		s.heal()
		alice.hears(2*time.Minute, reply)
		bob.hears(10*time.Second, reply)
		s.expect(lateCount(bob) == 1 && bob.status().Skipped == 0, "%s, and he has %d old messages and no gap", name, lateCount(bob))
	}
}

// questionPrecedesThanks has Dave, Alice and Carol follow Carol's question in turn, behind a partition. An older copy of
// Alice's folder then writes on the other side, and so may one of Dave's. Bob joins there from now, and meets Carol.
// In the end a witness brings him the question.
func questionPrecedesThanks(t *testing.T, daveForks bool) bool {
	s := newStory(t, setting{})
	people := s.gather(5)
	alice, keeper, carol, dave, witness := people[0], people[1], people[2], people[3], people[4]
	hers, his := alice.backUp(), dave.backUp()
	s.cut(alice, carol, dave, witness)
	question := carol.say("the question")
	dave.hears(time.Minute, question)
	witness.hears(time.Minute, question)
	witness.kill()
	aside := dave.sayUndated()
	alice.hears(time.Minute, question, aside)
	carol.hears(time.Minute, aside, alice.sayUndated())
	thanks := carol.say("thanks")
	carol.kill()
	dave.kill()
	alice.restore(hers)
	s.heal()
	if daveForks {
		dave.restore(his)
		talkForHours(s, dave)
		dave.kill()
	}
	talkForHours(s, alice)
	alice.kill()
	bob := s.joinFromNow()
	keeper.kill()
	carol.restart()
	bob.hears(2*time.Minute, thanks)
	first := bob.has(question)
	witness.remark()
	bob.hears(2*time.Minute, question)
	return first
}

func TestMemberFromNowAndAMessageThatCitesASecondCopiedFolder(t *testing.T) {
	t.Parallel()
	if !questionPrecedesThanks(t, false) {
		t.Error("with one copied folder, the question has not come first")
	}
	questionPrecedesThanks(t, true) // it comes marked, or the story fails
}

// Nothing that Bob has names the first question, and he sees the same as if Carol had been away and nobody had answered it.
func TestMemberFromNowGetsAnIndirectAncestorOfACopiedFoldersMessage(t *testing.T) {
	t.Parallel()
	bob, dave, questions := datedFork(t, 2, 1, cut.MaxBursts+10)
	first := bob.has(questions[0])
	bob.stall(true) // no story's app may read an unmarked reorder
	remark := dave.remark()
	bob.story.within(2*time.Minute, "the remark is in his log", func() bool { return bob.channel.Holds(remark) })
	entry, err := bob.channel.Get(questions[0])
	bob.story.expect(err == nil, "so is the question: %v", err)
	bob.story.expect(first || entry.Late, "the question came before the thanks: %v; it is marked late: %v", first, entry.Late)
}
