package outbox_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// script drives an outbox by hand. Its log holds whatever it is told to.
type script struct {
	testing.TB
	*outbox.Outbox
	out       pacetest.Sender
	now       mono.Time
	peers     []*mesh.Peer
	unreached bool
	leaving   bool
	inDoubt   bool
	had       map[wire.ID]bool // false for what was given up
	sent      []wire.ID
	confirmed []wire.ID
	stored    []folder.Held
}

func (s *script) Settled(id wire.ID) bool { _, settled := s.had[id]; return settled }

func (s *script) Had(id wire.ID) bool { return s.had[id] }

func (s *script) InDoubt(wire.ID) bool { return s.inDoubt }

func (s *script) Leaving() bool { return s.leaving }

func (s *script) Absent() int { return 0 }

func (s *script) KnowsMemberLists() bool { return true }

func (s *script) Seeking(int) bool { return true }

func (s *script) WholeFrom() uint64 { return 4 }

func newScript(t *testing.T, neighbours, messages int) *script {
	s := &script{TB: t, now: mono.Time(time.Hour), had: map[wire.ID]bool{}}
	s.Outbox = outbox.New(&s.out, s, wire.FolderMark{9})
	for slot := range neighbours {
		p := mesh.NewPeer(slot, 50*time.Millisecond)
		p.Key, s.peers = wire.Key{byte(slot)}, append(s.peers, p)
		s.Up(s.now, s.peers)
	}
	s.say(messages)
	return s
}

func (s *script) say(messages int) {
	for range messages {
		b := &wire.Bundle{ID: wire.ID{Height: uint64(1 + len(s.sent))}}
		s.Add(b)
		s.Saved(1)
		s.had[b.ID], s.sent = true, append(s.sent, b.ID)
	}
	s.Committed(s.now, s.peers)
	s.wait(0)
}

func (s *script) wait(d time.Duration) {
	for end := s.now.Add(d); s.Deadline() <= end || s.now < end; {
		s.now = min(end, max(s.now, s.Deadline()))
		done := s.Tick(s.now, s.peers, s.unreached)
		s.confirmed = slices.Concat(s.confirmed, done.Messages, done.Pins)
		if done.Held != nil {
			s.stored = append(s.stored, *done.Held)
		}
	}
}

func (s *script) receipt(slot int, r frame.Receipt) {
	s.Receipt(s.now, s.peers[slot], r)
	s.wait(0)
}

func (s *script) expect(why string, confirmed ...wire.ID) {
	s.Helper()
	if !slices.Equal(s.confirmed, confirmed) {
		s.Fatalf("%s: confirmed %v, want %v", why, s.confirmed, confirmed)
	}
}

func TestThreeFoldersConfirmAMessageAndAllBeforeIt(t *testing.T) {
	s := newScript(t, 8, 3)
	if asked := len(s.out.Take()); asked != 6 {
		t.Errorf("%d neighbours are asked", asked)
	}
	s.peers[2].Key = s.peers[1].Key
	for slot := range 3 {
		s.receipt(slot, frame.Receipt{ID: s.sent[1]})
		s.receipt(slot, frame.Receipt{ID: s.sent[1]})
	}
	s.wait(time.Minute)
	s.expect("two links lead to one folder")
	s.peers[3].Key = s.peers[1].Key
	s.receipt(3, frame.Receipt{ID: s.sent[1], Mark: wire.FolderMark{1}})
	s.expect("another folder with that key counts", s.sent[:2]...)
}

func TestSkippedMessageHidesNoEarlierOne(t *testing.T) {
	s := newScript(t, 1, 3)
	s.out.Take()
	s.receipt(0, frame.Receipt{ID: s.sent[2], Skipped: true})
	if asked := len(s.out.Take()); asked != 2 {
		t.Errorf("%d of the earlier messages are asked about", asked)
	}
	s.say(1)
	s.receipt(0, frame.Receipt{ID: s.sent[3]})
	s.expect("one that has given nothing up has had all before its receipt", s.sent...)
}

func TestEverySkippedMessageIsAskedAboutAgain(t *testing.T) {
	s := newScript(t, 1, 100)
	for _, id := range s.sent {
		s.receipt(0, frame.Receipt{ID: id, Skipped: true})
	}
	s.out.Take()
	s.wait(19 * time.Second)
	var asked []wire.ID
	for _, f := range s.out.Take() {
		r := wire.NewReader(f.Data[1:])
		asked = append(asked, frame.ReadQuery(&r).ID)
	}
	if !slices.Equal(asked, s.sent) {
		t.Errorf("it asks about %v", asked)
	}
}

func TestFewerDoOnlyWhenNoFurtherMemberCanBeReached(t *testing.T) {
	for name, c := range map[string]struct {
		unreached bool
		others    int
		wait      time.Duration
	}{"none known": {false, 1, 0}, "known here": {true, 1, 10 * time.Second}, "known to the neighbour": {false, 2, 10 * time.Second}} {
		s := newScript(t, 1, 1)
		s.unreached = c.unreached
		if s.receipt(0, frame.Receipt{ID: s.sent[0], Others: c.others}); c.wait > 0 {
			s.wait(c.wait - 1)
			s.receipt(0, frame.Receipt{ID: s.sent[0], Others: c.others}) // it is asked again meanwhile
			s.expect(name)
			s.wait(1)
		}
		s.expect(name, s.sent...)
	}
}

func TestReceiptGoesWithItsLinkAndNoneConfirmsNothing(t *testing.T) {
	s := newScript(t, 2, 1)
	s.receipt(0, frame.Receipt{ID: s.sent[0]})
	for range 2 {
		gone := s.peers[0]
		s.peers = s.peers[1:]
		s.Down(s.now, gone)
		s.wait(time.Hour)
	}
	s.expect("the one that had it may come back with an older disk")
}

func TestReceiptSaysNothingOfWhatItsSenderMayHaveGivenUp(t *testing.T) {
	s := newScript(t, 1, 4)
	s.out.Take()
	s.receipt(0, frame.Receipt{ID: s.sent[3], From: 3})
	if s.expect("the first two are in doubt"); len(s.out.Take()) != 2 {
		t.Fatal("they are not asked about one by one")
	}
	s.receipt(0, frame.Receipt{ID: s.sent[0], From: 3, Skipped: true})
	s.receipt(0, frame.Receipt{ID: s.sent[1], From: 3})
	s.expect("the one that was skipped holds up no other", s.sent[1:]...)
	if messages, _ := s.Size(); messages != 1 || s.Stranded(s.peers) != 1 {
		t.Errorf("%d remain, of which %d are stranded", messages, s.Stranded(s.peers))
	}
	s.wait(time.Hour)
	s.out.Take()
	if s.wait(time.Hour); len(s.out.Frames) != 6 {
		t.Errorf("it is asked about %d times an hour", len(s.out.Frames))
	}
	s.receipt(0, frame.Receipt{ID: s.sent[0], From: 3})
	if s.expect("it has arrived late", append(s.sent[1:], s.sent[0])...); s.Deadline() != mono.Never {
		t.Error("the outbox does not come to rest")
	}
}

// The later messages follow one that is missing at the neighbours, so they wait there.
func TestMessagesAreConfirmedThoughLaterOnesNeverArrive(t *testing.T) {
	for _, held := range []int{1, 2, 55, 99} {
		s := newScript(t, 3, 100)
		for range 3000 {
			for _, f := range s.out.Take() {
				r := wire.NewReader(f.Data[1:])
				if id := frame.ReadQuery(&r).ID; id.Height <= uint64(held) {
					s.receipt(f.To.Slot, frame.Receipt{ID: id, Others: 3})
				}
			}
			s.wait(50 * time.Millisecond)
		}
		s.expect("those that the neighbours have", s.sent[:held]...)
	}
}

func TestBypassedMessageNeedsReceiptsOfItsOwn(t *testing.T) {
	s := newScript(t, 1, 0)
	old, fresh := &wire.Bundle{ID: wire.ID{Height: 5}}, &wire.Bundle{ID: wire.ID{Height: 6}}
	s.Restore(old, true)
	s.Restore(fresh, false)
	s.had[old.ID], s.had[fresh.ID] = true, true
	s.Committed(s.now, s.peers)
	s.receipt(0, frame.Receipt{ID: fresh.ID})
	s.expect("the later one does not depend on it", fresh.ID)
}

func TestReceiptIsGivenOnlyOnceItIsTrue(t *testing.T) {
	s, id := newScript(t, 1, 0), wire.ID{Height: 9}
	if s.Query(s.now, s.peers[0], frame.Query{ID: id}, s.peers) || !s.Query(s.now, s.peers[0], frame.Query{ID: id}, s.peers) || len(s.out.Frames) > 0 {
		t.Fatal("a second query, and no receipt, should show that the message is lacking")
	}
	for _, had := range []bool{true, false} {
		s.had[id] = had
		if s.Committed(s.now, s.peers); !had {
			s.Query(s.now, s.peers[0], frame.Query{ID: id}, s.peers)
		}
		want := frame.Receipt{ID: id, From: 4, Mark: wire.FolderMark{9}, Others: 1, Skipped: !had}
		if got := s.out.Take(); len(got) != 1 || !bytes.Equal(got[0].Data, want.Append(nil)) {
			t.Errorf("it answers %+v, want %+v", got, want)
		}
	}
}

func TestFailedLookupIsNoRefusal(t *testing.T) {
	s := newScript(t, 1, 0)
	s.inDoubt = true
	if s.Query(s.now, s.peers[0], frame.Query{ID: wire.ID{Height: 2}, Passed: true}, s.peers); len(s.out.Frames) > 0 {
		t.Errorf("it answers %+v", s.out.Take())
	}
}

func TestSilentNeighbourIsWaitedForOnceUntilItAnswers(t *testing.T) {
	s := newScript(t, 2, 1)
	for range 10 {
		s.expect("the other is waited for")
		s.receipt(0, frame.Receipt{ID: s.sent[0]})
		s.wait(time.Second)
	}
	s.expect("for ten seconds", s.sent...)
	s.say(1)
	s.receipt(0, frame.Receipt{ID: s.sent[1]})
	s.expect("and not again", s.sent...)
	s.receipt(1, frame.Receipt{ID: s.sent[1]})
	s.say(1)
	s.receipt(0, frame.Receipt{ID: s.sent[2]})
	s.expect("until it has answered", s.sent[:2]...)
}

// One neighbour is honest. The others refuse, claim further members, leave, and come and go, at random.
func TestNoNeighbourDelaysAConfirmationByMoreThanTenSeconds(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := newScript(t, 2+rng.IntN(8), 3)
		for range 100 {
			s.receipt(0, frame.Receipt{ID: s.sent[2]})
			slot := 1 + rng.IntN(len(s.peers)-1)
			if s.unreached = rng.IntN(2) == 0; rng.IntN(4) == 0 {
				s.Down(s.now, s.peers[slot])
				s.Up(s.now, s.peers)
			} else if seed%2 == 0 {
				s.receipt(slot, frame.Receipt{ID: s.sent[rng.IntN(3)], From: rng.Uint64N(5), Others: 63, Skipped: rng.IntN(8) > 0, Leaving: rng.IntN(4) == 0})
			}
			s.wait(100 * time.Millisecond)
		}
		s.expect(fmt.Sprint("seed ", seed), s.sent...)
	}
}

func TestLeaverConfirmsNothingAndIsNotWaitedFor(t *testing.T) {
	s := newScript(t, 2, 1)
	s.receipt(0, frame.Receipt{ID: s.sent[0]})
	s.receipt(0, frame.Receipt{ID: s.sent[0], Leaving: true})
	s.wait(time.Minute)
	if s.expect("its receipt is withdrawn"); s.Witnesses(s.peers) != outbox.Quorum+1 {
		t.Error("it counts as one of the links that are needed")
	}
	s.receipt(1, frame.Receipt{ID: s.sent[0]})
	s.expect("the other suffices at once", s.sent...)

	s.out.Take()
	s.leaving = true
	s.Query(s.now, s.peers[1], frame.Query{ID: s.sent[0]}, s.peers)
	want := frame.Receipt{ID: s.sent[0], From: 4, Mark: wire.FolderMark{9}, Others: 2, Leaving: true}
	if got := s.out.Take(); len(got) != 1 || !bytes.Equal(got[0].Data, want.Append(nil)) {
		t.Errorf("as a leaver it answers %+v, want %+v", got, want)
	}
}

func TestOldReceiptAloneConfirmsNothing(t *testing.T) {
	s := newScript(t, 2, 1)
	s.receipt(0, frame.Receipt{ID: s.sent[0]})
	s.wait(time.Minute)
	s.expect("its sender may have left without a word")
	s.receipt(0, frame.Receipt{ID: s.sent[0]})
	s.expect("it is still there", s.sent...)
}

func TestWhatPrecedesAnAnsweredMessageIsNotFetchedForAReceipt(t *testing.T) {
	s := newScript(t, 1, 3)
	s.out.Take()
	s.receipt(0, frame.Receipt{ID: s.sent[2], From: 3})
	s.wait(time.Second)
	want := frame.Query{ID: s.sent[0], Passed: true}
	if !slices.ContainsFunc(s.out.Take(), func(f pacetest.Frame) bool { return bytes.Equal(f.Data, want.Append(nil)) }) {
		t.Error("it does not ask about the first message as one that was passed")
	}
	if want.ID.Hash[0]++; s.Query(s.now, s.peers[0], want, s.peers) || len(s.out.Frames) != 1 {
		t.Error("such a query for an unknown ID is not answered at once")
	}
}

func TestRepeatedQueryIsGivenLessTimeSinceItDoesNotLinger(t *testing.T) {
	s := newScript(t, 4, 1)
	first := s.Deadline().Sub(s.now)
	s.wait(first)
	if second := s.Deadline().Sub(s.now); first != 260*time.Millisecond || second != 180*time.Millisecond {
		t.Errorf("with a timeout of 100 ms, the first query is given %v and the second %v", first, second)
	}
}

// answer has the neighbours give receipts, for a time, for what has is true of. They say nothing about the rest.
func (s *script) answer(d time.Duration, has func(wire.ID) bool, r frame.Receipt) {
	for end := s.now.Add(d); s.now < end; s.wait(50 * time.Millisecond) {
		for _, f := range s.out.Take() {
			reader := wire.NewReader(f.Data[1:])
			if r.ID = frame.ReadQuery(&reader).ID; has(r.ID) {
				s.receipt(f.To.Slot, r)
			}
		}
	}
}

func TestFrontOfABacklogIsConfirmedSoonAfterItArrives(t *testing.T) {
	s := newScript(t, 3, 10_000)
	s.answer(time.Minute, func(wire.ID) bool { return false }, frame.Receipt{})
	s.answer(10*time.Second, func(id wire.ID) bool { return id.Height <= 100 }, frame.Receipt{})
	s.expect("those that the neighbours have", s.sent[:100]...)
}

func TestGlanceLeavesNoDebt(t *testing.T) {
	s, id := newScript(t, 1, 0), wire.ID{Height: 9}
	glance := frame.Query{ID: id, Glance: true}
	s.Query(s.now, s.peers[0], glance, s.peers)
	lacking := s.Query(s.now, s.peers[0], glance, s.peers)
	s.had[id] = true
	if s.Committed(s.now, s.peers); lacking || len(s.out.Frames) > 0 {
		t.Fatal("it has the message fetched, or answers later")
	}
	if s.Query(s.now, s.peers[0], glance, s.peers); len(s.out.Frames) != 1 {
		t.Fatal("it does not answer for what it has")
	}
}

func TestPinThatNobodyAnswersHoldsUpNoMessage(t *testing.T) {
	s, pin := newScript(t, 1, 0), wire.ID{Height: 99}
	s.Pin(s.now, pin)
	s.wait(time.Minute)
	s.say(1)
	s.answer(5*time.Second, func(id wire.ID) bool { return id != pin }, frame.Receipt{})
	s.expect("it is asked about beside the pin", s.sent...)
}

func TestRefusedBacklogThatArrivesLateIsConfirmedInOneGo(t *testing.T) {
	s, all := newScript(t, 2, 1000), func(wire.ID) bool { return true }
	s.answer(5*time.Second, all, frame.Receipt{From: 2000, Skipped: true})
	if stranded := s.Stranded(s.peers); stranded != 1000 {
		t.Fatalf("%d are stranded", stranded)
	}
	s.answer(10*time.Second, all, frame.Receipt{From: 2000})
	if messages, _ := s.Size(); messages > 0 {
		t.Errorf("%d remain", messages)
	}
}

// The neighbour fetches three when it is asked about the last of them, and has refused two by then.
func TestStrandedMessagesThatArriveWithALaterOneAreConfirmedSoon(t *testing.T) {
	s := newScript(t, 1, 3000)
	s.answer(20*time.Second, func(wire.ID) bool { return true }, frame.Receipt{From: 9000, Skipped: true})
	s.say(1)
	for end := s.now.Add(time.Second); s.now < end; s.wait(50 * time.Millisecond) {
		for _, f := range s.out.Take() {
			reader := wire.NewReader(f.Data[1:])
			id := frame.ReadQuery(&reader).ID
			s.receipt(0, frame.Receipt{ID: id, From: 9000, Skipped: id.Height <= 2998})
		}
	}
	if !slices.Equal(slices.SortedFunc(slices.Values(s.confirmed), wire.ID.Compare), s.sent[2998:]) {
		t.Errorf("confirmed %v", s.confirmed)
	}
}

func TestPinOnAStrandedMessageEnds(t *testing.T) {
	s := newScript(t, 1, 1)
	s.Pin(s.now, s.sent[0])
	s.receipt(0, frame.Receipt{ID: s.sent[0], Skipped: true})
	s.wait(time.Minute)
	if s.expect("the pin has ended, once", s.sent[0]); s.Stranded(s.peers) != 1 {
		t.Error("the message has left the outbox")
	}
}

func TestAuthorThatNobodyAnswersLooksForMoreNeighbours(t *testing.T) {
	s := newScript(t, 4, 1)
	if s.wait(20 * time.Second); s.Witnesses(s.peers) <= 4 {
		t.Errorf("it has use for %d", s.Witnesses(s.peers))
	}
}

// A stranded message does not count against the outbox's limit, so one refusal just after a heal must not make it so.
func TestMessageIsNotStrandedWhileFurtherMembersAreDialled(t *testing.T) {
	s := newScript(t, 1, 1)
	s.unreached = true
	s.receipt(0, frame.Receipt{ID: s.sent[0], Skipped: true})
	if s.wait(9 * time.Second); s.Stranded(s.peers) != 0 {
		t.Error("it is stranded at once")
	}
	if s.wait(time.Second); s.Stranded(s.peers) != 1 {
		t.Error("it is not stranded after 10 s")
	}
}
