package history_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/history"
	"kestrel.example/skein/internal/proto/pace/pacetest"
	"kestrel.example/skein/internal/store"
)

// actor is a scripted member. Every actor of a play is linked to the first, unless the script says otherwise.
type actor struct {
	*history.History
	out   pacetest.Sender
	peers []*mesh.Peer
	far   []*actor // by slot

	// waits holds the gaps that parked bundles wait at, and ahead those that they will meet next.
	waits, ahead, holds []wire.ID
	stance              frame.Stance
	past                history.Past
	tops                []uint64
	// A stubborn actor answers every search with a radius of zero.
	consents, joining, fromNow, gaining, stubborn, owed bool
}

func (a *actor) Peers() []*mesh.Peer         { return a.peers }
func (a *actor) Serves(id wire.ID) bool      { return slices.Contains(a.holds, id) }
func (a *actor) Stance(wire.ID) frame.Stance { return a.stance }
func (a *actor) Blocks(wire.ID) bool         { return true }
func (a *actor) Gaining() bool               { return a.gaining }
func (a *actor) Top() uint64                 { return 10 }
func (a *actor) Consents(wire.ID) bool       { return a.consents || a.joining }
func (a *actor) Joining() bool               { return a.joining }
func (a *actor) ChoosingStart() bool         { return a.fromNow && len(a.Waivers) == 0 }
func (a *actor) Tops() ([]uint64, bool)      { return a.tops, false }
func (a *actor) Behind() bool                { return false }
func (a *actor) End() store.Position         { return store.Position{} }
func (a *actor) Forgotten() uint64           { return 0 }
func (a *actor) Lacks(id wire.ID) bool       { return !a.Serves(id) && !slices.Contains(a.givenUp(), id) }

func (a *actor) Owed(wire.ID) bool { return a.owed }

func (a *actor) HighestUnder(height uint64) uint64 { return min(height-1, a.Top()) }

func (a *actor) HoldsBetween(from, under uint64) bool {
	return slices.ContainsFunc(a.holds, func(id wire.ID) bool { return from <= id.Height && id.Height < under })
}

func (a *actor) Past(frame.CutKind, store.Position) (history.Past, error) { return a.past, nil }

func (a *actor) Awaited(all bool) []wire.ID {
	ids := slices.Clone(a.waits)
	if all {
		ids = append(ids, a.ahead...)
	}
	return slices.DeleteFunc(ids, func(id wire.ID) bool { return !a.Lacks(id) })
}

func (a *actor) givenUp() (ids []wire.ID) {
	for _, w := range a.Waivers {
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
		for _, pair := range [][2]*actor{{a, to}, {to, a}} {
			peer := mesh.NewPeer(len(pair[0].peers), 50*time.Millisecond)
			peer.Addr = addrOf(slices.Index(p.actors, pair[1]))
			pair[0].peers, pair[0].far = append(pair[0].peers, peer), append(pair[0].far, pair[1])
			pair[0].Up(p.now, peer)
		}
	}
	return a
}

// run plays for a time, or until stop is true, and returns how long that took.
func (p *play) run(limit time.Duration, stop func() bool) time.Duration {
	began := p.now
	for ; p.now.Sub(began) < limit && (stop == nil || !stop()); p.now = p.now.Add(25 * time.Millisecond) {
		for _, a := range p.actors {
			if a.Deadline() <= p.now {
				a.Tick(p.now)
			}
			a.GivenUp(a.givenUp())
			for _, f := range a.out.Take() {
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
	case p.rng.Float64() < p.loss:
	case to.stubborn && kind == frame.KindSearch:
		to.out.Send(p.now, back, f.Terms, frame.Search{ID: frame.ReadSearch(&r).ID}.Append(nil))
	default:
		to.Receive(p.now, kind, back, &r)
	}
}

// decide plays until the member has reported or given up something.
func (p *play) decide(a *actor) time.Duration {
	return p.run(5*time.Minute, func() bool { return len(a.Missing)+len(a.Waivers) > 0 })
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
		"nobody knows of it":           {neighbours: stances{frame.Unaware, frame.Unaware}},
		"most never had it":            {own: frame.NeverHad, neighbours: stances{frame.Unsure, frame.NeverHad}},
		"a neighbour keeps everything": {own: frame.Unsure, neighbours: stances{frame.Unsure, frame.Unsure, frame.Insists}},
		"a distant member does":        {own: frame.Unsure, neighbours: stances{frame.Unsure}, distant: frame.Insists},
	} {
		p, a := newPlay(t, at(5), c.neighbours...)
		p.add(p.add(p.actors[1], frame.Unsure), c.distant)
		a.consents, a.stance = true, c.own
		if took := p.decide(a); took < history.MissingAfter || len(a.Waivers)+len(a.Missing) != 1 || len(a.Waivers) == 1 != c.givesUp {
			t.Errorf("%s: after %v it gave up %v, and reported %v", name, took, a.givenUp(), a.Missing)
		}
	}
}

func TestWaiverBorrowsACutOrElseMarksAllLowerMessages(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	a.joining, p.actors[1].past.LateUnder = true, 3
	p.decide(a)
	if w := a.Waivers[0]; w.Cut.Top() != 5 || w.Floor != 6 || w.LateUnder != 3 || w.Start != 6 || w.SkipUnder != 0 {
		t.Errorf("with a cut: %+v", w)
	}
	p, a = newPlay(t, at(5), frame.Insists)
	p.decide(a)
	a.GiveUp()
	if w := a.Waivers[0]; w.Cut.Top() != 0 || w.Floor != 0 || w.LateUnder != 6 || w.Start != 0 {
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
		a.GiveUp()
		p.same("given up", a.givenUp(), at(2, 7, 8, 9))
	}
	if last := a.Listers[len(a.Listers)-1]; last.ID.Height != 9 {
		t.Errorf("the neighbour was asked for what lies under %v", last.ID)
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
	a.GiveUp()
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
		p.add(p.actors[len(p.actors)-1], frame.Unaware).holds = at(5)
		p.run(3*time.Minute, nil)
		if len(a.Waivers)+len(a.Missing) > 0 || len(a.Dials) == 0 {
			t.Errorf("seed %d: it gave up %v, reported %v and dialled %d times", seed, a.givenUp(), a.Missing, len(a.Dials))
		}
	}
}

func TestDistantHolderOfAGapsAncestorsIsDialled(t *testing.T) {
	for _, held := range []uint64{10, 30, 60} {
		p, a := newPlay(t, at(50), frame.Forgot)
		a.consents = true
		p.add(p.add(p.actors[1], frame.Forgot), frame.Unaware).holds = at(held)
		p.decide(a)
		if p.same("given up", a.givenUp(), at(50)); len(a.Dials) > 0 != (held == 30) {
			t.Errorf("the holder of height %d was dialled %d times", held, len(a.Dials))
		}
	}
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

func TestNothingIsDecidedAloneOrDuringACatchUp(t *testing.T) {
	p, a := newPlay(t, at(5))
	p.run(10*time.Minute, nil)
	p.add(a, frame.Forgot)
	p.run(history.MissingAfter-time.Second, nil)
	a.gaining = true
	p.run(time.Minute, nil)
	p.same("reported", a.Missing, nil)
	p.decide(a)
	p.same("reported although the catch-up goes on", a.Missing, at(5))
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

func TestStartReachesNoHigherThanMostNeighboursSay(t *testing.T) {
	p, a := newPlay(t, nil, frame.Unaware, frame.Unaware, frame.Unaware)
	a.fromNow, a.tops, p.actors[1].past.Recent = true, []uint64{40, 50, 1000}, at(49, 50, 900)
	a.ChooseStart(p.now)
	p.decide(a)
	if w := a.Waivers[0]; w.Cut.Top() != 50 || w.Start != 51 || w.SkipUnder != 51 || w.LateUnder != 0 || !slices.Equal(w.Before, at(49, 50)) {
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
