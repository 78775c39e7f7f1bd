package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/unmet"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// These tests are of what the simulator tells the judge, and not of Skein.

// Bundle 10 is missing, and holds messages 0 and 1. Messages 2 and 3 cite those, and 4 cites the bundle.
func TestMessageWaitsForADepInsideAMissingBundle(t *testing.T) {
	t.Parallel()
	id := func(n uint64) wire.ID { return wire.ID{Height: n + 1} }
	l := &lineage{kin: map[wire.ID]*kin{}, bySeq: make([]wire.ID, 5)}
	for seq, follows := range [][]wire.ID{nil, nil, {id(0)}, {id(1)}, {id(10)}} {
		l.add(id(uint64(seq)), plan.Seq(seq), follows)
	}
	l.add(id(10), plan.Corrupt, []wire.ID{id(0), id(1)})
	onlyTheFirstIsGone := func(seq plan.Seq) bool { return seq == 0 }
	if got, want := l.waitingFor([]wire.ID{id(10)}, onlyTheFirstIsGone), []plan.Seq{0, 2, 4}; !slices.Equal(got, want) {
		t.Errorf("messages %v wait, want %v", got, want)
	}
}

// twoPhones returns a run of two phones that write for 10 s on a network without loss.
func twoPhones(t *testing.T, faults string) *run {
	t.Helper()
	s, err := scenario.Parse([]byte(`warmup = "5s"
		duration = "10s"
		participants = 2
		network = { loss_in = 0.0, delay = "100ms" }
		channels = [{ members = 2, rate = 5.0, author_skew = 0.0 }]
		` + faults))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, Chaos: Chaos{GivesUp: 1}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func advance(t *testing.T, r *run, until mono.Time) {
	t.Helper()
	if err := r.advance(budgeted(t), until); err != nil {
		t.Fatal(err)
	}
}

// Otherwise a later report would not excuse that history, and it would count among the trimmed entries.
func TestEntriesTrimmedUnreadDoNotSettleHistoryFromBeforeAWipe(t *testing.T) {
	t.Parallel()
	r := twoPhones(t, `faults = [{ kind = "wipe", at = "5s", for = "2s", count = 1 }]`)
	wipe := r.schedule.Hits[0]
	advance(t, r, wipe.End)
	m := r.members[wipe.Node]
	s := &m.seats[0]
	s.late = true
	m.noteTrimmed(s, 1)
	if had, settled := s.ever.without(new(bitset)), s.settled.without(new(bitset)); len(had) == 0 || len(settled) > 0 {
		t.Errorf("the old disk had %v, and on the empty one %v are settled", had, settled)
	}
}

// deafApp never learns that its log has grown, as if the disk were lost before each read.
type deafApp struct{ *member }

func (a deafApp) next() mono.Time { return mono.Never }

func TestReceiptIsTrueThoughItsDiskIsLostBeforeItArrives(t *testing.T) {
	t.Parallel()
	r := twoPhones(t, "")
	author, holder := r.members[0], r.members[1]
	holder.app = deafApp{holder}
	for holder.node == nil || holder.seats[0].channel.End().Index == 0 {
		advance(t, r, r.now.Add(time.Millisecond))
	}
	advance(t, r, r.now.Add(100*time.Millisecond)) // the receipt is half way
	first := author.unacked[0].id
	r.strike(holder.host, plan.Hit{Kind: scenario.Vanish, At: r.now})
	holder.reschedule()
	advance(t, r, r.now.Add(time.Minute))
	if slices.ContainsFunc(author.unacked, func(s sending) bool { return s.id == first }) {
		t.Fatal("the first message was not confirmed")
	}
	if rep, err := r.judge(); err != nil || rep.Promises.FalselyConfirmed > 0 {
		t.Errorf("%v, %+v", err, rep.Promises)
	}
}

// A kill hid the news of the confirmation, and at the start the node could not tell the message's state.
func TestAppAsksAgainAboutASendThatItsStartDidNotList(t *testing.T) {
	t.Parallel()
	r := twoPhones(t, "")
	author := r.members[0]
	for len(author.unacked) == 0 || !author.unacked[0].returned {
		advance(t, r, r.now.Add(time.Millisecond))
	}
	sent := author.unacked[0]
	author.unacked = author.unacked[1:]
	advance(t, r, r.now.Add(2*time.Second))
	sent.unlisted = true
	author.unacked = append(author.unacked, sent)
	advance(t, r, r.now.Add(time.Minute))
	if rep, err := r.judge(); err != nil || rep.Broken() || rep.Unconfirmed > 0 {
		t.Errorf("%v, %+v, %d unconfirmed", err, rep.Promises, rep.Unconfirmed)
	}
}

func TestRunComesToRestThoughSomePhoneAlwaysWrites(t *testing.T) {
	t.Parallel()
	r := twoPhones(t, "")
	advance(t, r, r.scenario.End().Add(10*time.Second))
	m := r.members[0]
	m.commit, m.commitFrom = new(engine.Commit), r.now
	for range 2 {
		if r.atRest() {
			t.Fatal("it is at rest, though a commit that was under way at the first look has not ended")
		}
		r.now = r.now.Add(stride)
	}
	if m.commitFrom = r.now; !r.atRest() {
		t.Error("a later commit keeps it from rest")
	}
}

// Two of four neighbours cannot get a message, so it is confirmed without them, and would be kept for them.
func TestMessageThatIsKeptForASlowNeighbourStillExpires(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = 2 * time.Second
	people := s.gather(5)
	alice := people[0]
	alice.say("hello")
	s.allArrive(10 * time.Second)
	s.blackhole(people[3:]...)
	last := alice.say("soon gone")
	s.within(15*time.Second, "it is confirmed", func() bool { return alice.status().Outbox == 0 })
	s.within(8*time.Second, "it has expired", func() bool { return !alice.channel.Holds(last) })
}

// Alice's folder is copied back, and forgets a message that only one member has. When that member returns, Bob has
// forgotten all that could tell the message from those that he has had, and Alice is gone.
func TestMessageThatCannotBeToldFromTrimmedHistoryIsListed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	archive, away := s.pair()
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	backup := alice.backUp()
	s.cut(alice, away)
	forgotten := alice.say("only one other member has this")
	away.hears(time.Minute, forgotten)
	away.kill()
	alice.restore(backup)
	s.heal()
	for range cut.MaxBursts + 2 {
		s.wait(2 * time.Minute)
		alice.say("now and then")
	}
	forgetIDs(s, archive)
	alice.kill()

	away.restart()
	archive.hears(time.Minute, forgotten)
	listed := func() bool { return slices.Contains(bob.status().Unverified, forgotten) }
	s.within(time.Minute, "Bob names it", listed)
	s.wait(time.Second)
	bob.losePower()
	bob.restart()
	s.expect(listed() && !bob.has(forgotten) && bob.status().Skipped == 0, "he does so for good, and claims no loss")
	unmet.Bound(t, bob.has(forgotten), "his app gets it: %v", bob.has(forgotten))
}
