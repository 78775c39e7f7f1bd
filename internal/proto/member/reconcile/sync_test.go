package reconcile_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
	"kestrel.example/skein/internal/unmet"
)

// script drives a member's rounds by hand.
type script struct {
	testing.TB
	teller
	now   mono.Time
	asked map[*mesh.Peer]frame.Summary
	lacks []reconcile.Lack
}

func newScript(t *testing.T, neighbours int) *script {
	s := &script{TB: t, now: mono.Time(time.Hour), teller: teller{had: map[wire.ID]bool{}}, asked: map[*mesh.Peer]frame.Summary{}}
	s.Syncer = reconcile.NewSyncer(&s.out, &s.teller, seeded(1))
	for slot := range neighbours {
		s.peers = append(s.peers, mesh.NewPeer(slot, 50*time.Millisecond))
		s.Up(s.now, s.peers[slot])
	}
	s.wait(0)
	return s
}

func summaryIn(f pacetest.Frame) frame.Summary {
	r := wire.NewReader(f.Data[1:])
	return frame.ReadSummary(&r, nil)
}

func (s *script) wait(d time.Duration) {
	for end := s.now.Add(d); s.Deadline() <= end || s.now < end; {
		s.now = min(end, max(s.now, s.Deadline()))
		s.lacks = append(s.lacks, s.Tick(s.now)...)
		for _, f := range s.out.Take() {
			if summary := summaryIn(f); summary.Flags.Has(frame.SummaryQuestion) {
				s.asked[f.To] = summary
			}
		}
	}
}

func (s *script) answer(slot int, flags frame.SummaryFlags, ids ...wire.ID) {
	asked := s.asked[s.peers[slot]]
	s.Receive(s.now, s.peers[slot], &frame.Summary{Flags: flags | frame.SummaryAnswer, Serial: asked.Serial, Digest: asked.Digest, Heads: ids})
	s.wait(0)
}

func (s *script) deliver(id wire.ID) {
	s.had[id] = true
	s.Changed(s.now)
	s.wait(0)
}

func (s *script) expect(synced bool, why string) {
	s.Helper()
	if s.Synced() != synced {
		s.Fatalf("synced is %v: %s", !synced, why)
	}
}

var head = wire.ID{Height: 3}

func TestRoundWaitsForWhatAnyNeighbourNames(t *testing.T) {
	s := newScript(t, 4)
	s.answer(3, 0, head)
	for slot := range 3 {
		s.answer(slot, frame.SummarySynced)
	}
	s.wait(time.Minute)
	s.expect(false, "one neighbour has more")
	if !slices.Contains(s.Lacking(), head) || len(s.lacks) == 0 || s.lacks[0].From != s.peers[3] {
		t.Fatalf("it fetches %+v", s.lacks)
	}
	s.deliver(head)
	s.expect(true, "it has come")
	if s.Deadline() != mono.Never {
		t.Error("a member that is up to date has a timer")
	}
}

func TestThreeAnswersEndARoundOnlyIfOneIsFromAMemberThatIsUpToDate(t *testing.T) {
	for flags, synced := range map[frame.SummaryFlags]bool{0: false, frame.SummarySynced: true} {
		s := newScript(t, 5)
		s.answer(0, 0)
		s.answer(1, 0)
		s.answer(2, flags)
		s.answer(3, frame.SummaryBehind)
		s.expect(false, "one has yet to answer")
		s.answer(4, frame.SummaryBehind)
		s.expect(synced, "two are behind")
		var took time.Duration
		for ; !s.Synced() && took < 10*time.Second; took += time.Second {
			s.answer(3, frame.SummaryBehind)
			s.answer(4, frame.SummaryBehind)
			s.wait(time.Second)
		}
		if s.expect(true, "they have had their time"); !synced {
			unmet.Bound(t, took <= 4*time.Second, "with two neighbours that stay behind and none up to date, a round takes %v, want at most 4 s", took)
		}
	}
}

func TestTheAppsRoundWaitsForALinkedNeighbourHoweverLongItIsSilent(t *testing.T) {
	s := newScript(t, 4)
	ticket := s.Demand(s.now)
	for second := range 120 {
		for slot := range 3 {
			s.answer(slot, frame.SummarySynced)
		}
		if s.wait(time.Second); s.Vouched() >= ticket || s.Synced() && second < 9 {
			t.Fatalf("the fourth is passed over after %d s", second+1)
		}
	}
	s.expect(true, "the member's own work goes on")
	for slot := range 3 {
		s.answer(slot, frame.SummarySynced)
	}
	if s.answer(3, 0, head); s.Vouched() >= ticket {
		t.Fatal("its head is not waited for")
	}
	if s.deliver(head); s.Vouched() < ticket {
		t.Error("its head has come, and the round goes on")
	}
}

func TestTheAppsRoundWaitsForANeighbourThatMayNotYetNameItsMessages(t *testing.T) {
	s := newScript(t, 2)
	ticket := s.Demand(s.now)
	for range 60 {
		s.answer(0, frame.SummarySynced)
		s.answer(1, frame.SummaryBehind|frame.SummaryPartial)
		s.wait(time.Second)
	}
	if s.expect(true, "the member's own work goes on"); s.Vouched() >= ticket {
		t.Fatal("the neighbour is passed over")
	}
	for range 2 {
		s.answer(0, frame.SummarySynced)
		s.answer(1, 0, head)
		s.deliver(head)
	}
	if s.Vouched() < ticket {
		t.Error("its message has come, and the round goes on")
	}
}

func TestANeighbourWhoseLinkEndsBeforeItHasAnsweredTheAppIsDialled(t *testing.T) {
	s := newScript(t, 2)
	s.answer(0, frame.SummarySynced)
	s.answer(1, frame.SummarySynced)
	ticket := s.Demand(s.now)
	s.wait(0)
	s.answer(0, frame.SummarySynced)
	s.wait(4 * time.Second)
	s.unreached = true
	s.drop(1)
	if s.wait(2 * time.Second); s.Vouched() >= ticket || !s.WantsLinks {
		t.Fatal("it has no time to link again")
	}
	if s.wait(time.Second); s.Vouched() < ticket {
		t.Error("it is waited for although it is out of reach")
	}
}

func TestKnownMembersGetTimeToBeReached(t *testing.T) {
	s := newScript(t, 1)
	s.unreached = true
	s.answer(0, frame.SummarySynced)
	s.wait(2 * time.Second)
	s.expect(false, "another is being dialled")
	s.wait(time.Second)
	s.expect(true, "it is not there")
}

func TestSilenceAndNeighboursThatAreBehindProveNothing(t *testing.T) {
	s := newScript(t, 2)
	s.answer(0, frame.SummaryBehind)
	s.wait(time.Hour)
	s.expect(false, "nobody has vouched")
	s.answer(0, 0)
	s.expect(true, "it has caught up")
}

func TestAnswerFromBeforeARequestDoesNotCount(t *testing.T) {
	s := newScript(t, 1)
	old, ticket := s.asked[s.peers[0]], s.Request(s.now)
	s.answer(0, 0)
	s.Receive(s.now, s.peers[0], &frame.Summary{Flags: frame.SummaryAnswer, Serial: old.Serial})
	s.Receive(s.now, s.peers[0], &frame.Summary{Flags: frame.SummaryAcks})
	if s.wait(time.Second); s.Finished(ticket) {
		t.Fatal("an old answer ended the round")
	}
	if s.answer(0, 0); !s.Finished(ticket) {
		t.Fatal("a new one did not")
	}
	s.LostTouch(s.now)
	s.expect(false, "it has been paused")
}

func TestManyHeadsComeInPages(t *testing.T) {
	s, other := newScript(t, 1), newScript(t, 0)
	var heads []wire.ID
	for height := range uint64(3*frame.MaxSummaryHeads - 5) {
		heads = append(heads, wire.ID{Height: 1 + height})
	}
	other.heads = heads
	for range 3 {
		s.expect(false, "pages remain")
		other.Receive(s.now, s.peers[0], new(s.asked[s.peers[0]]))
		page := summaryIn(other.out.Take()[0])
		s.answer(0, page.Flags, page.Heads...)
		for _, id := range page.Heads {
			s.deliver(id)
		}
	}
	s.expect(len(s.had) == len(heads), "all have come")
	s.expect(true, "all have come")
}

func TestNeighbourThatStaysBehindHoldsARoundUpOnlyForAWhile(t *testing.T) {
	s := newScript(t, 2)
	s.answer(0, frame.SummaryBehind)
	s.answer(1, frame.SummarySynced)
	s.wait(5 * time.Second)
	s.expect(false, "the other may yet catch up")
	s.wait(10 * time.Second)
	s.expect(true, "one that is up to date has vouched")
}

func TestRoundWaitsForAnUnpublishedMessageThoughTheDigestsAgree(t *testing.T) {
	c := newCircle(2, wire.ID{Height: 1})
	c.run(time.Second)
	asker := c.members[0]
	c.members[1].unsent = []wire.ID{head}
	ticket := asker.Request(c.now)
	if c.run(time.Minute); asker.Finished(ticket) || !slices.Contains(asker.Lacking(), head) {
		t.Fatalf("the round lacks %v", asker.Lacking())
	}
	asker.had[head] = true
	asker.Changed(c.now)
	if c.run(time.Second); !asker.Finished(ticket) {
		t.Error("the round has not ended")
	}
}

// drop takes a neighbour's link down.
func (s *script) drop(slot int) {
	p := s.peers[slot]
	s.peers = slices.Delete(s.peers, slot, slot+1)
	s.Down(s.now, p)
	s.wait(0)
}

func TestANamedHeadOutlastsItsLinkAndItsRound(t *testing.T) {
	for _, lose := range []func(*script){func(s *script) { s.drop(1) }, func(s *script) { s.LostTouch(s.now); s.drop(1) }} {
		s := newScript(t, 2)
		s.answer(1, frame.SummarySynced, head)
		lose(s)
		s.answer(0, frame.SummarySynced)
		s.wait(time.Minute)
		s.expect(false, "a head was named")
		if !slices.Contains(s.Lacking(), head) {
			t.Fatal("nobody searches for it")
		}
		s.deliver(head)
		s.expect(true, "it has come")
	}
}

func TestHeadsOfNeighboursThatComeAndGoAreBounded(t *testing.T) {
	s := newScript(t, 1)
	for turn := range uint64(1000) {
		s.peers = append(s.peers, mesh.NewPeer(1, 50*time.Millisecond))
		s.Up(s.now, s.peers[1])
		s.wait(0)
		var heads []wire.ID
		for i := range uint64(20) {
			heads = append(heads, wire.ID{Height: 1 + 20*turn + i})
		}
		s.answer(1, 0, heads...)
		s.drop(1)
	}
	lacking := s.Lacking()
	if len(lacking) == 0 || len(lacking) > 2000 {
		t.Fatalf("it waits for %d heads", len(lacking))
	}
	s.answer(0, frame.SummarySynced)
	for _, id := range lacking {
		s.expect(false, "a head is lacking")
		s.deliver(id)
	}
	s.expect(true, "all have come")
}

func TestANeighbourThatIsHeardGetsLongerToAnswer(t *testing.T) {
	s := newScript(t, 2)
	s.answer(0, 0)
	for range 8 {
		s.peers[1].Heard = s.now
		s.wait(time.Second)
		s.expect(false, "its answer may wait in a queue")
	}
	s.wait(7 * time.Second)
	s.expect(true, "it has had its time")
}

func TestALaterCallDoesNotCancelAnEarlierOnesRound(t *testing.T) {
	s := newScript(t, 1)
	ticket := s.Request(s.now)
	s.LostTouch(s.now)
	s.Request(s.now)
	s.wait(0)
	if s.answer(0, frame.SummarySynced); !s.Finished(ticket) {
		t.Error("the earlier call still waits")
	}
}

func TestHeadsFromBeforeAStartAreNotWaitedFor(t *testing.T) {
	s := newScript(t, 1)
	s.answer(0, 0, head)
	s.Started(s.now)
	s.wait(0)
	s.answer(0, frame.SummarySynced)
	s.expect(true, "that head is history")
}

func TestAPackedHeadWhoseHolderHasGoneIsOwedAsItsLastMessages(t *testing.T) {
	s, other, message := newScript(t, 2), newScript(t, 0), wire.ID{Height: 2}
	other.heads, other.packed = []wire.ID{head}, map[wire.ID][]wire.ID{head: {message}}
	other.Receive(s.now, s.peers[1], new(s.asked[s.peers[1]]))
	s.Receive(s.now, s.peers[1], new(summaryIn(other.out.Take()[0])))
	s.answer(0, frame.SummarySynced)
	s.drop(1)
	s.wait(time.Minute)
	s.expect(false, "the message is lacking")
	s.deliver(message)
	s.expect(true, "it has come in another bundle")
}

func TestEveryPackedHeadIsMarkedHoweverManyMessagesTheyEndWith(t *testing.T) {
	s, other := newScript(t, 2), newScript(t, 0)
	other.packed = map[wire.ID][]wire.ID{}
	for i := range uint64(8) {
		bundle := wire.ID{Height: 100 + i}
		other.heads, other.packed[bundle] = append(other.heads, bundle), []wire.ID{{Height: 1 + 3*i}, {Height: 2 + 3*i}, {Height: 3 + 3*i}}
	}
	other.Receive(s.now, s.peers[1], new(s.asked[s.peers[1]]))
	s.Receive(s.now, s.peers[1], new(summaryIn(other.out.Take()[0])))
	s.answer(0, frame.SummarySynced)
	s.drop(1)
	for _, messages := range other.packed {
		for _, id := range messages {
			s.deliver(id)
		}
	}
	s.expect(true, "all the messages have come in other bundles")
}
