package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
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

// The same with a dated answer, which Bob cannot tell from plain history once the copy's first bursts are in her chain's row.
func TestMemberFromNowAndACopiedFoldersDatedMessage(t *testing.T) {
	t.Parallel()
	if !questionPrecedesDatedAnswer(t, 10) {
		t.Error("after a few bursts, the question has not come first")
	}
	first := questionPrecedesDatedAnswer(t, cut.MaxBursts+10)
	unmet.Bound(t, first, "the question has come first: %v", first)
}

// questionPrecedesDatedAnswer has the copy write so many bursts before Bob joins. Dave later makes him fetch the question.
func questionPrecedesDatedAnswer(t *testing.T, bursts int) bool {
	s := newStory(t, setting{})
	people := s.gather(4)
	alice, keeper, carol, dave := people[0], people[1], people[2], people[3]
	backup := alice.backUp()
	s.cut(alice, carol, dave)
	question := carol.say("the question")
	dave.hears(time.Minute, question)
	alice.hears(time.Minute, question)
	dave.kill()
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
	bob := s.joinFromNow()
	keeper.kill()
	carol.restart()
	bob.hears(2*time.Minute, thanks)
	if !bob.has(question) {
		return false // it would now come unmarked, which no story allows
	}

	s.cut(dave)
	dave.restart()
	aside := dave.say("a good question")
	newcomer := s.newcomer()
	s.cut(newcomer)
	newcomer.restart()
	hello := newcomer.say("hello, I am new")
	s.heal()
	bob.hears(2*time.Minute, question, aside, hello)
	entry, err := bob.channel.Get(hello)
	s.expect(err == nil && !entry.Late, "a low message that was written later is unmarked: %v", err)
	return true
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
