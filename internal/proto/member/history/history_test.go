package history_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
	"kestrel.example/skein/internal/store"
)

// actor is a scripted member. Every actor of a play is linked to the first, unless the script says otherwise.
type actor struct {
	patience time.Duration
	*history.History
	out   pacetest.Sender
	peers []*mesh.Peer
	far   []*actor // by slot

	// waits holds the gaps that parked bundles wait at, and ahead those that they will meet next.
	waits, ahead, holds []wire.ID
	// enclosed holds the messages inside those bundles.
	enclosed []wire.ID
	// stances overrides stance for some heights.
	stance  frame.Stance
	stances map[uint64]frame.Stance
	past    history.Past
	tops    []uint64
	start   uint64
	// listed counts the IDs that Awaited has returned, and sent its frames.
	listed, sent int
	// A stubborn actor answers every search as one does that has no room for it.
	consents, joining, fromNow, stubborn, owed, head, crowded, idle, deaf, keeper, refills, bygone, wasKept bool
}

func (a *actor) Peers() []*mesh.Peer { return a.peers }
func (a *actor) Serves(id wire.ID) bool {
	return slices.Contains(a.holds, id) || slices.Contains(a.enclosed, id)
}
func (a *actor) Stance(id wire.ID) frame.Stance           { return cmp.Or(a.stances[id.Height], a.stance) }
func (a *actor) Blocks(wire.ID) bool                      { return !a.idle }
func (a *actor) Start() uint64                            { return a.start }
func (a *actor) Top() uint64                              { return 10 }
func (a *actor) EndsStretch(wire.ID) (store.Reason, bool) { return store.Automatic, false }
func (a *actor) OnlyJoins(wire.ID) bool                   { return false }
func (a *actor) OnlySkipped(wire.ID) bool                 { return false }
func (a *actor) IsBygone(wire.ID) bool                    { return a.bygone }
func (a *actor) WasKept(wire.ID) bool                     { return a.wasKept }
func (a *actor) DeclinedUnder() uint64                    { return 0 }
func (a *actor) RateLimitsRefill(wire.ID) bool            { return false }
func (a *actor) Consents(wire.ID) bool                    { return a.consents || a.joining }
func (a *actor) GiveUpAfter() time.Duration               { return a.patience }
func (a *actor) Wall() time.Time                          { return time.Time{} }
func (a *actor) Joining() bool                            { return a.joining }
func (a *actor) ChoosingStart() bool                      { return a.fromNow && len(a.SkipMarkers) == 0 }
func (a *actor) Tops() ([]uint64, bool)                   { return a.tops, false }
func (a *actor) SinceJoining() time.Duration              { return 0 }
func (a *actor) EndAsOf(_ time.Duration, end store.Position) (store.Position, bool, error) {
	return end, true, nil
}
func (a *actor) Behind() bool        { return false }
func (a *actor) End() store.Position { return store.Position{} }
func (a *actor) Forgotten() uint64   { return 0 }
func (a *actor) Lacks(id wire.ID) bool {
	return !slices.Contains(a.holds, id) && !slices.Contains(a.givenUp(), id)
}

func (a *actor) Keeps() bool { return a.refills }

func (a *actor) IsKeeper(p *mesh.Peer) bool { return a.far[p.Slot].keeper }

func (a *actor) IsHead(wire.ID) bool { return a.head }

func (a *actor) Crowded() bool { return a.crowded }

func (a *actor) Synced() bool { return false }

func (a *actor) Passed() []wire.ID { return a.givenUp() }

func (a *actor) Seeks(id wire.ID) bool { return slices.Contains(a.Passed(), id) }

func (a *actor) Owed(wire.ID) bool { return a.owed }

func (a *actor) HeadsUnder(height uint64) []wire.ID {
	return slices.DeleteFunc(slices.Clone(a.holds), func(id wire.ID) bool { return id.Height >= height })
}

func (a *actor) Past(frame.CutKind, store.Position) (history.Past, error) { return a.past, nil }

func (a *actor) Awaited(all bool) []wire.ID {
	ids := slices.Clone(a.waits)
	if a.listed += len(ids); all {
		ids = append(ids, a.ahead...)
	}
	return slices.DeleteFunc(ids, func(id wire.ID) bool { return !a.Lacks(id) })
}

func (a *actor) givenUp() (ids []wire.ID) {
	for _, w := range a.SkipMarkers {
		ids = append(ids, w.Gaps...)
	}
	return ids
}

type play struct {
	*testing.T
	actors []*actor
	now    mono.Time
	rng    *rand.Rand
	loss   float64
}

// newPlay returns a member that waits at some gaps, with one neighbour for each stance.
func newPlay(t *testing.T, waits []wire.ID, stances ...frame.Stance) (*play, *actor) {
	p := &play{T: t, now: mono.Time(time.Second), rng: rand.New(rand.NewPCG(1, 0))}
	first := p.add(nil, frame.Unaware)
	for _, stance := range stances {
		p.add(first, stance)
	}
	first.waits = waits
	first.Watch(p.now)
	return p, first
}

func (p *play) add(to *actor, stance frame.Stance) *actor {
	a := &actor{stance: stance}
	a.History = history.New(&a.out, a)
	a.past.Cut.Add(wire.Chain{1}, 1000)
	p.actors = append(p.actors, a)
	if to != nil {
		p.link(a, to)
	}
	return a
}

func (p *play) link(a, b *actor) {
	for _, pair := range [][2]*actor{{a, b}, {b, a}} {
		peer := mesh.NewPeer(len(pair[0].peers), 50*time.Millisecond)
		peer.Addr = addrOf(slices.Index(p.actors, pair[1]))
		pair[0].peers, pair[0].far = append(pair[0].peers, peer), append(pair[0].far, pair[1])
		pair[0].Up(p.now, peer)
	}
}

// run plays for a time, or until stop is true, and returns how long that took.
func (p *play) run(limit time.Duration, stop func() bool) time.Duration {
	began := p.now
	for ; p.now.Sub(began) < limit && (stop == nil || !stop()); p.now = p.now.Add(25 * time.Millisecond) {
		for _, a := range p.actors {
			if a.Deadline() <= p.now {
				a.Tick(p.now)
			}
			a.GivenUp(p.now, a.givenUp())
			for _, f := range a.out.Take() {
				a.sent++
				p.deliver(a, f)
			}
		}
	}
	return p.now.Sub(began)
}

func (p *play) deliver(from *actor, f pacetest.Frame) {
	to, r := from.far[f.To.Slot], wire.NewReader(f.Data)
	back, kind := to.peers[slices.Index(to.far, from)], frame.Kind(r.Byte())
	switch {
	case p.rng.Float64() < p.loss || to.deaf:
	case to.stubborn && kind == frame.KindSearch:
		to.out.Send(p.now, back, f.Terms, frame.Search{ID: frame.ReadSearch(&r).ID, Reply: true, Flags: frame.SearchCrowded}.Append(nil))
	case kind >= frame.FirstSized:
		to.ReceiveSized(p.now, kind, back, r.Sized())
	default:
		to.Receive(p.now, kind, back, &r)
	}
}

// decide plays until the member has reported or given up something.
func (p *play) decide(a *actor) time.Duration {
	return p.run(5*time.Minute, func() bool { return len(a.Missing)+len(a.SkipMarkers) > 0 })
}

func (p *play) same(what string, got, want []wire.ID) {
	p.Helper()
	if !slices.Equal(got, want) {
		p.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func at(heights ...uint64) (ids []wire.ID) {
	for _, height := range heights {
		ids = append(ids, wire.ID{Height: height})
	}
	return ids
}

func TestGapIsMissingAfterTheWaitAndFoundWhenItArrives(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	if took := p.decide(a); took < history.MissingAfter || took > 40*time.Second {
		t.Fatalf("it took %v", took)
	}
	p.run(time.Hour, nil)
	p.same("reported", a.Missing, at(5))
	p.same("given up unasked", a.givenUp(), nil)
	a.holds = at(5)
	a.Changed()
	p.same("withdrawn", a.Found, at(5))
	p.same("still missing", a.MissingIDs(), nil)
}

func TestSettingsGiveUpOnlyWhatOthersHaveTrimmed(t *testing.T) {
	type stances = []frame.Stance
	for name, c := range map[string]struct {
		own        frame.Stance
		neighbours stances
		distant    frame.Stance
		givesUp    bool
	}{
		"one has trimmed it":           {neighbours: stances{frame.Forgot, frame.Unaware, frame.NeverHad, frame.NeverHad}, givesUp: true},
		"more trimmed than insist":     {neighbours: stances{frame.Forgot, frame.Forgot, frame.Insists}, givesUp: true},
		"all have forgotten the ID":    {own: frame.NeverHad, neighbours: stances{frame.Unsure}, givesUp: true},
		"one word against another":     {neighbours: stances{frame.Forgot, frame.Insists}},
		"one app has given it up":      {neighbours: stances{frame.Passed, frame.Unaware}},
		"all have given it up":         {neighbours: stances{frame.Passed, frame.Passed}, givesUp: true},
		"nobody knows of it":           {neighbours: stances{frame.Unaware, frame.Unaware}},
		"most never had it":            {own: frame.NeverHad, neighbours: stances{frame.Unsure, frame.NeverHad}},
		"a neighbour keeps everything": {own: frame.Unsure, neighbours: stances{frame.Unsure, frame.Unsure, frame.Insists}},
		"a distant member does":        {own: frame.Unsure, neighbours: stances{frame.Unsure}, distant: frame.Insists},
	} {
		p, a := newPlay(t, at(5), c.neighbours...)
		p.add(p.add(p.actors[1], frame.Unsure), c.distant)
		a.consents, a.stance = true, c.own
		if took := p.decide(a); took < history.MissingAfter || len(a.SkipMarkers)+len(a.Missing) != 1 || len(a.SkipMarkers) == 1 != c.givesUp {
			t.Errorf("%s: after %v it gave up %v, and reported %v", name, took, a.givenUp(), a.Missing)
		}
	}
}

func TestSkipMarkerBorrowsACutOrElseMarksAllLowerMessages(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	a.joining, p.actors[1].past.LateUnder = true, 3
	p.decide(a)
	if w := a.SkipMarkers[0]; w.Cut.Top() != 5 || w.Floor != 6 || w.LateUnder != 3 || w.Start != 6 || w.SkipUnder != 0 {
		t.Errorf("with a cut: %+v", w)
	}
	p, a = newPlay(t, at(5), frame.Insists)
	p.decide(a)
	a.GiveUp(p.now)
	if w := a.SkipMarkers[0]; w.Cut.Top() != 0 || w.Floor != 0 || w.LateUnder != 6 || w.Start != 0 {
		t.Errorf("without one: %+v", w)
	}
}

func TestOneGiveUpCoversAllGapsAheadAndNoLaterOne(t *testing.T) {
	var p *play
	var a *actor
	for seed := range uint64(20) {
		p, a = newPlay(t, at(9), frame.Forgot)
		a.ahead, p.loss, p.rng = at(7, 8, 2), 0.4, rand.New(rand.NewPCG(seed, 0))
		p.decide(a)
		a.GiveUp(p.now)
		p.same("given up", a.givenUp(), at(2, 7, 8, 9))
	}
	a.waits = at(3)
	a.Watch(p.now)
	p.run(time.Hour, nil)
	p.same("given up later", a.givenUp(), at(2, 7, 8, 9))
	p.same("missing", a.MissingIDs(), at(3))
}

func TestHeightThatNoChannelReachesIsNeverGivenUp(t *testing.T) {
	p, a := newPlay(t, at(1<<40), frame.Forgot)
	a.consents = true
	p.decide(a)
	a.GiveUp(p.now)
	p.same("given up", a.givenUp(), nil)
}

// A holder that comes back during the wait is found however far away it links, through loss.
func TestHolderThatRestartsCausesNoGap(t *testing.T) {
	for seed := range uint64(40) {
		p, a := newPlay(t, at(5), frame.Forgot)
		a.consents, p.loss, p.rng = true, 0.2, rand.New(rand.NewPCG(seed, 0))
		for range seed % 6 {
			p.add(p.actors[len(p.actors)-1], frame.Forgot)
		}
		p.run(time.Duration(p.rng.Int64N(int64(history.MissingAfter))), nil)
		holder := p.add(p.actors[len(p.actors)-1], frame.Unaware)
		holder.holds = at(5)
		p.run(45*time.Second, nil)
		p.link(a, holder)
		p.run(3*time.Minute, nil)
		if len(a.SkipMarkers)+len(a.Missing) > 0 || len(a.Dials) == 0 {
			t.Errorf("seed %d: it gave up %v, reported %v and dialled %d times", seed, a.givenUp(), a.Missing, len(a.Dials))
		}
	}
}

// The holder may have any height under the gap, also one that the member has itself passed.
func TestDistantHolderOfAGapsAncestorsIsDialledBeforeItIsGivenUp(t *testing.T) {
	for _, held := range []uint64{5, 30, 60} {
		p, a := newPlay(t, at(50), frame.Forgot)
		a.consents = true
		holder := p.add(p.add(p.actors[1], frame.Forgot), frame.Unaware)
		holder.holds = at(held)
		holder.Heads(p.now, holder.peers[0], &frame.Summary{Top: 100, Floor: 70}, 0)
		p.run(50*time.Second, nil)
		if ancestor := held < 50; len(a.Dials) > 0 != ancestor || len(a.SkipMarkers) == 0 != ancestor {
			t.Errorf("the holder of height %d was dialled %d times, and %v given up", held, len(a.Dials), a.givenUp())
		}
		a.holds = at(held)
		p.run(3*time.Second, nil)
		p.same("given up once it has come", a.givenUp(), at(50))
	}
}

func TestOfferedHeadAboveAGapIsFetchedForItsAncestors(t *testing.T) {
	p, a := newPlay(t, at(50), frame.Forgot)
	holder := p.add(p.actors[1], frame.Unaware)
	holder.holds, holder.waits = at(60), at(65)
	holder.Watch(p.now)
	holder.Heads(p.now, holder.peers[0], &frame.Summary{Top: 100, Floor: 70}, 0)
	p.run(20*time.Second, nil)
	p.same("awaited too", a.Uncited(), at(60))
}

// A gap under a start is in the branch of an author who was behind, and so are its ancestors.
func TestMemberFromNowFetchesAnOfferedHeadUnderItsStartOnlyIfItHasAGapThere(t *testing.T) {
	for gap, want := range map[uint64][]wire.ID{20: at(10), 50: nil} {
		p, a := newPlay(t, at(gap), frame.Forgot)
		holder := p.add(p.actors[1], frame.Unaware)
		a.start, holder.holds = 30, at(10)
		holder.Heads(p.now, holder.peers[0], &frame.Summary{Top: 100, Floor: 70}, 0)
		p.run(20*time.Second, nil)
		p.same("awaited too", a.Uncited(), want)
	}
}

// New gaps keep opening, above and under the first, as they do for a member that others trim faster than it fetches.
func TestNewGapsDoNotPutAReportOff(t *testing.T) {
	for seed := range uint64(10) {
		p, a := newPlay(t, at(500), frame.Forgot, frame.Forgot)
		p.loss, p.rng = 0.2, rand.New(rand.NewPCG(seed, 0))
		for range 50 {
			a.waits = append(a.waits, at(p.rng.Uint64N(1000), p.rng.Uint64N(1000), p.rng.Uint64N(1000))...)
			p.run(time.Second, nil)
		}
		if !slices.Contains(a.Missing, at(500)[0]) {
			t.Errorf("seed %d: after 50 s it has reported %v", seed, a.Missing)
		}
	}
}

// What a full buffer evicts opens new gaps, which the neighbours hold for now.
func TestMemberWithAFullBufferGivesUpWithoutWaitingForHigherGaps(t *testing.T) {
	p, a := newPlay(t, at(5, 900), frame.Forgot)
	a.consents, a.crowded, p.actors[1].holds = true, true, at(900)
	if took := p.decide(a); took < history.MissingAfter || took > 35*time.Second {
		t.Errorf("it took %v", took)
	}
	p.same("given up", a.givenUp(), at(5))
}

// The lower ID stands for a long catch-up, all of which would come marked late.
func TestGapAboveAnIDThatMayStillComeIsReportedAndNotGivenUp(t *testing.T) {
	p, a := newPlay(t, at(5, 9), frame.Forgot)
	a.consents, p.actors[1].holds = true, at(5)
	p.run(100*time.Second, nil)
	p.same("reported", a.Missing, at(9))
	p.run(time.Hour, nil)
	p.same("given up while a lower ID is said to be held", a.givenUp(), nil)
	a.holds = at(5)
	p.run(10*time.Second, nil)
	p.same("given up once that has come", a.givenUp(), at(9))
}

func TestMemberBeginsWithFewSearchesAndRunsMoreAsTheyFindNobodyNearby(t *testing.T) {
	p, a := newPlay(t, at(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15), frame.Unaware)
	searched := func() (ids []wire.ID) {
		for range 200 {
			p.now = p.now.Add(25 * time.Millisecond)
			a.Tick(p.now)
			for _, f := range a.out.Take() {
				r := wire.NewReader(f.Data[1:])
				ids = append(ids, frame.ReadSearch(&r).ID)
			}
		}
		return slices.Compact(slices.SortedFunc(slices.Values(ids), wire.ID.Compare))
	}
	p.same("at first", searched(), at(1, 2, 3))
	p.same("while none is answered", searched(), at(1, 2, 3))
	for _, id := range at(1, 2, 3) {
		r := wire.NewReader(frame.Search{ID: id, Reply: true}.Append(nil)[1:])
		a.Receive(p.now, frame.KindSearch, a.peers[0], &r)
	}
	p.same("once three have got past the neighbour", searched(), at(1, 2, 3, 4, 5, 6, 7, 8, 9))
	a.waits = append(a.waits, wire.ID{Hash: [wire.HashSize]byte{1}})
	p.same("a lower one is not kept out", searched()[:1], a.waits[15:])
}

func TestMemberThatNeverHadATrimmedIDLearnsOfItFromAnothersSearch(t *testing.T) {
	for stance, want := range map[frame.Stance][]wire.ID{frame.Forgot: at(5), frame.Unaware: nil} {
		p, a := newPlay(t, at(5), stance)
		far := p.add(p.add(a, frame.Unaware), frame.Insists)
		far.owed = true
		p.run(2*time.Minute, nil)
		p.same("missing three links from the one that trimmed it", far.MissingIDs(), want)
	}
}

func TestMemberFromNowLearnsOfATrimmedIDUnderItsStartOnlyIfThatIsAHead(t *testing.T) {
	for head, want := range map[bool][]wire.ID{true: at(5), false: nil} {
		p, a := newPlay(t, at(5), frame.Forgot)
		p.actors[1].head = head
		far := p.add(p.add(a, frame.Unaware), frame.Insists)
		p.run(2*time.Minute, nil)
		p.same("missing three links from the one that trimmed it", far.MissingIDs(), want)
	}
}

func TestNothingIsDecidedAlone(t *testing.T) {
	p, a := newPlay(t, at(5))
	p.run(10*time.Minute, nil)
	p.add(a, frame.Forgot)
	p.run(history.MissingAfter, nil)
	p.same("reported", a.Missing, nil)
	p.run(5*time.Second, nil)
	p.same("reported after the whole wait", a.Missing, at(5))
}

func TestSearchEndsDespiteANeighbourThatNeverJoinsIt(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Unaware, frame.Unaware)
	p.actors[2].stubborn = true
	p.decide(a)
	p.same("reported", a.Missing, at(5))
}

func TestMissingIDsLeaveRoomForANewGap(t *testing.T) {
	p, a := newPlay(t, nil, frame.Unaware)
	for i := range 300 {
		a.waits = append(a.waits, wire.ID{Height: 1, Hash: [wire.HashSize]byte{byte(i), byte(i >> 8)}})
	}
	p.run(5*time.Minute, func() bool { return len(a.Missing) == 300 })
	a.waits = append(a.waits, at(9)...)
	p.run(time.Minute, nil)
	p.same("reported last", a.Missing[300:], at(9))
}

func TestMissingMessageThatTurnsUpInAParkedBundleIsNotGivenUp(t *testing.T) {
	p, a := newPlay(t, at(8, 9), frame.Unaware)
	p.run(time.Minute, func() bool { return len(a.Missing) == 2 })
	a.enclosed = at(9)
	a.GiveUp(p.now)
	p.same("found", a.Found, at(9))
	p.same("given up", a.givenUp(), at(8))
}

func TestStartReachesNoHigherThanMostNeighboursSay(t *testing.T) {
	p, a := newPlay(t, nil, frame.Unaware, frame.Unaware, frame.Unaware)
	a.fromNow, a.tops, p.actors[1].past.Recent = true, []uint64{40, 50, 1000}, at(49, 50, 900)
	a.ChooseStart(p.now)
	p.decide(a)
	if w := a.SkipMarkers[0]; w.Cut.Top() != 50 || w.Start != 51 || w.SkipUnder != 51 || w.LateUnder != 0 || !slices.Equal(w.Before, at(49, 50)) {
		t.Errorf("it starts from %+v", w)
	}
}

func TestLowHeadsAreFetchedOnceTheirHolderStandsStill(t *testing.T) {
	p, a := newPlay(t, nil, frame.Forgot)
	named := func(top, floor uint64) []wire.ID {
		return a.Heads(p.now, a.peers[0], &frame.Summary{Top: top, Floor: floor, Heads: at(top)}, 100)
	}
	p.same("first", named(10, 0), nil)
	p.same("rising", named(20, 0), nil)
	p.same("repeated", named(20, 0), nil)
	p.now = p.now.Add(2 * time.Second)
	p.same("still", named(20, 0), at(20))
	p.same("above the floor", named(200, 300), at(200))
	p.decide(a)
	p.same("trimmed by the neighbour that names it", a.Missing, at(200))
}

func TestBundlesThatOnlyWaitForEachOtherAreUnpacked(t *testing.T) {
	p, a := newPlay(t, at(5, 6, 7), frame.Unaware)
	a.enclosed = at(5, 6)
	if p.run(10*time.Second, nil); a.Unpack {
		t.Error("a bundle that has yet to come may release them")
	}
	a.holds = at(7)
	if p.run(2*time.Second, nil); !a.Unpack {
		t.Error("they stay parked")
	}
}

// A member from now that gives up an ID under its start says that it has forgotten it.
func TestAllNeighboursHearOfWhatIsParkedOnceOneNoLongerWaits(t *testing.T) {
	for stance, want := range map[frame.Stance]int{frame.Passed: 2, frame.Forgot: 2, frame.Insists: 0} {
		p, a := newPlay(t, at(5), stance, frame.Unsure)
		if p.run(time.Minute, nil); len(a.Missing) != 1 || len(a.Onward) != want {
			t.Errorf("beside stance %d, %v are missing, and %d neighbours are told", stance, a.Missing, len(a.Onward))
		}
	}
}
