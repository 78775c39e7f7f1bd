package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// questionPrecedesThanks has Dave, Alice and Carol follow Carol's question in turn, behind a partition. An older copy of
// Alice's folder then writes on the other side, and so may one of Dave's. Bob joins there from now, and meets Carol.
func questionPrecedesThanks(t *testing.T, daveForks bool) bool {
	s := newStory(t, setting{})
	people := s.gather(4)
	alice, keeper, carol, dave := people[0], people[1], people[2], people[3]
	hers, his := alice.backUp(), dave.backUp()
	s.cut(alice, carol, dave)
	question := carol.say("the question")
	dave.hears(time.Minute, question)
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
	return bob.has(question)
}

func TestMemberFromNowAndAMessageThatCitesASecondCopiedFolder(t *testing.T) {
	t.Parallel()
	if !questionPrecedesThanks(t, false) {
		t.Error("with one copied folder, the question has not come first")
	}
	first := questionPrecedesThanks(t, true)
	unmet.Bound(t, first, "with two copied folders, the question has come first: %v", first)
}
