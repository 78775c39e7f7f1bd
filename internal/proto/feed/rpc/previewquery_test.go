package rpc

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// previewKeeper is a keeper whose log a test fills by hand.
type previewKeeper struct {
	log     preview.Log
	view    fleet.View
	refusal fleet.Refusal
	silent  bool
	// splitRefusal answers only a skip.
	splitRefusal fleet.Refusal
	// forges has it change the last byte of each page's last signature.
	forges bool
}

// previewFleet answers a query's calls, in the order of its seats.
type previewFleet struct {
	Sessions // a query needs only the methods below
	t        *testing.T
	secret   wire.Secret
	list     *fleet.List
	keepers  [fleet.Seats]previewKeeper
	chain    []*wire.Bundle
	calls    []*session.Call
	made     int
	now      mono.Time
	jobs     offload.Queue
}

// newPreviewFleet gives each keeper the first so many messages of one chain.
func newPreviewFleet(t *testing.T, lengths ...int) *previewFleet {
	f := &previewFleet{t: t, secret: wire.Secret{1}, list: fleet.Found([]fleet.Keeper{{Key: wire.Key{1}}, {Key: wire.Key{2}}, {Key: wire.Key{3}}})}
	var deps []wire.ID
	for range 9 {
		b := wire.NewSolo(f.secret.Channel(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.Nonce{}, deps, []byte("text"))
		f.chain, deps = append(f.chain, b), []wire.ID{b.ID}
	}
	for seat, length := range lengths {
		s, err := store.Open(memdisk.New(), "log", store.Options{Channel: f.secret.Channel(), Salt: uint64(1 + seat)})
		if err != nil {
			t.Fatal(err)
		}
		f.keepers[seat] = previewKeeper{log: preview.Log{Store: s}, view: fleet.View{1}}
		f.fill(seat, length)
	}
	return f
}

func (f *previewFleet) fill(seat, length int) {
	f.give(seat, f.chain[f.keepers[seat].log.Store.End().Index:length]...)
}

func (f *previewFleet) keeperAt(server session.Server) *previewKeeper {
	seats := f.list.Seats(f.secret.Channel())
	return &f.keepers[slices.Index(seats[:], fleet.Keeper(server))]
}

func (f *previewFleet) Call(_ mono.Time, call *session.Call) {
	f.calls, f.made = append(f.calls, call), f.made+1
}
func (f *previewFleet) Failing(server session.Server) bool { return f.keeperAt(server).silent }
func (f *previewFleet) RecordSync() RecordSync             { return nil }
func (f *previewFleet) NewerList(fleet.Keeper)             {}

func (f *previewFleet) NewCheck(asked preview.Request) *preview.Check {
	return preview.NewCheck(asked, nil, func(l *preview.Listed) bool { return l.ID != f.chain[0].ID })
}

func (f *previewFleet) Cancel(call *session.Call) {
	f.calls = slices.DeleteFunc(f.calls, func(other *session.Call) bool { return other == call })
}

func (f *previewFleet) VerifyPage(raws [][]byte, done func(mono.Time, []*wire.Bundle)) {
	Verify(f.now, &f.jobs, wire.Direct{}, f.secret.Channel(), raws, func(wire.ID) bool { return true }, func(now mono.Time, genuine []*wire.Bundle, rejected int) {
		if rejected > 0 {
			genuine = nil
		}
		done(now, genuine)
	})
}

func (f *previewFleet) answer(call *session.Call) {
	k, r := f.keeperAt(call.To), wire.NewReader(call.Request)
	var fields []byte
	refusal := k.refusal
	switch kind, _, _ := readHeading(&r); kind {
	case kindConfirm:
		fields, _ = k.log.Confirm(preview.ReadList(&r, preview.MaxIDs))
	case kindSplit:
		fields, _ = k.log.Split(nil)
		refusal = k.splitRefusal
	default:
		fields, _ = k.log.Answer(wire.Key{}, new(preview.ReadRequest(&r)))
		if k.forges {
			fields[len(fields)-2]++ // the count of passes follows it
		}
	}
	f.Cancel(call)
	call.Done(f.now, append(standing{view: k.view, refusal: refusal}.append(nil), fields...))
}

func (f *previewFleet) query(asked preview.Request) *Query {
	asked.Bytes, f.made = preview.MaxPageBytes, 0
	return NewQuery(f.now, Config{Secret: f.secret, Sessions: f, Touch: func() {}}, f.list, f, asked)
}

// run returns the query's outcome, or neither a page nor an error if it is still waiting after ten seconds.
func (f *previewFleet) run(q *Query) (*preview.Reply, error) { return f.runFor(q, 10*time.Second) }

func (f *previewFleet) runFor(q *Query, d time.Duration) (*preview.Reply, error) {
	for end := f.now.Add(d); f.now < end; f.now = f.now.Add(10 * time.Millisecond) {
		if page, err := q.Tick(f.now); page != nil || err != nil {
			return page, err
		}
		for _, call := range slices.Clone(f.calls) {
			if !f.keeperAt(call.To).silent {
				f.answer(call)
			}
		}
		for _, job := range f.jobs.Take() {
			job.Run()
			job.Done(f.now)
		}
	}
	return nil, nil
}

// wantHeights runs a query, and compares its page's messages by their heights.
func (f *previewFleet) wantHeights(q *Query, want ...uint64) *preview.Reply {
	f.t.Helper()
	page, err := f.run(q)
	if page == nil {
		f.t.Fatalf("no page: %v", err)
	}
	var got []uint64
	for _, e := range page.Entries {
		got = append(got, e.Message.ID.Height)
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("got %v, want %v", got, want)
	}
	return page
}

func (f *previewFleet) wantWait(q *Query) {
	f.t.Helper()
	if page, err := f.run(q); page != nil || err != nil {
		f.t.Fatalf("it has ended with %+v, %v", page, err)
	}
}

var newestTwo = preview.Request{Span: preview.Newest, Limit: 2}

func TestAPreviewOfKeepersWithTheSameHeadsTakesOneRoundTrip(t *testing.T) {
	f := newPreviewFleet(t, 5, 5, 5)
	if f.wantHeights(f.query(newestTwo), 4, 5); f.made != fleet.Seats {
		t.Errorf("it has made %d calls", f.made)
	}
}

func TestAPreviewLeavesOutWhatOnlyOneKeeperHas(t *testing.T) {
	f := newPreviewFleet(t, 5, 7, 5)
	f.wantHeights(f.query(newestTwo), 4, 5)
	if _, err := f.run(f.query(preview.Request{Span: preview.ByID, ID: f.chain[6].ID, Limit: 1})); !errors.Is(err, store.ErrNotInLog) {
		t.Errorf("by its ID: %v", err)
	}
}

func TestAPreviewDoesNotTakeTheLogOfAKeeperThatIsFarBehind(t *testing.T) {
	f := newPreviewFleet(t, 2, 7, 7)
	f.keepers[2].silent = true
	q := f.query(newestTwo)
	f.wantWait(q) // the silent keeper may have message 7
	f.fill(0, 7)
	f.wantHeights(q, 6, 7)
}

func TestAPreviewNeedsTwoKeepersUnderOneView(t *testing.T) {
	f := newPreviewFleet(t, 5, 5, 5)
	f.keepers[0].view, f.keepers[1].view = fleet.View{}, fleet.View{2}
	q := f.query(newestTwo)
	f.wantWait(q)
	f.keepers[2].view = fleet.View{2}
	f.wantHeights(q, 4, 5)
}

func TestAForgedPageIsTakenFromAnotherKeeper(t *testing.T) {
	for seat := range fleet.Seats {
		f := newPreviewFleet(t, 5, 5, 5)
		f.keepers[seat].forges = true
		if page := f.wantHeights(f.query(newestTwo), 4, 5); page.Entries[1].Message.Signature != f.chain[4].Messages[0].Signature {
			t.Errorf("keeper %d has had its forgery shown", seat)
		}
	}
}

func TestAPreviewsPositionIsStaleOnlyWhileItsKeeperIsSilent(t *testing.T) {
	f := newPreviewFleet(t, 5, 5, 5)
	before := preview.Request{Span: preview.Before, Position: f.keepers[1].log.Store.End(), Limit: 2}
	f.keepers[0].silent = true
	f.wantHeights(f.query(before), 3, 4)
	f.keepers[0].silent, f.keepers[1].silent = false, true
	if _, err := f.run(f.query(before)); !errors.Is(err, store.ErrStalePosition) {
		t.Errorf("got %v", err)
	}
}

func TestKeepersOfAnEarlierReleaseFailAPreviewAtOnce(t *testing.T) {
	f := newPreviewFleet(t, 5, 5, 5)
	f.keepers[0].refusal = fleet.NotUnderstood
	f.wantHeights(f.query(newestTwo), 4, 5)
	f.keepers[2].refusal = fleet.NotUnderstood
	began := f.now
	if _, err := f.run(f.query(newestTwo)); !errors.Is(err, ErrOldKeepers) || f.now.Sub(began) > 10*time.Millisecond {
		t.Errorf("got %v after %v", err, f.now.Sub(began))
	}
}

func TestASkipFailsOnlyIfTwoKeepersRefuseIt(t *testing.T) {
	for refusing, want := range map[[fleet.Seats]bool]error{{true}: nil, {false, true}: nil, {false, false, true}: nil, {true, true, true}: fleet.Broken} {
		f := newPreviewFleet(t, 5, 5, 5)
		for seat, refuses := range refusing {
			f.keepers[seat].splitRefusal = fleet.Refusal(flag(refuses)) * fleet.Broken
		}
		var boundary *preview.Boundary
		var err error
		for q := f.query(preview.Request{Span: preview.Newest}); boundary == nil && err == nil && f.now < mono.Time(time.Minute); f.now = f.now.Add(100 * time.Millisecond) {
			boundary, err = q.Split(f.now, func() []wire.ID { return nil })
			for _, call := range slices.Clone(f.calls) {
				f.answer(call)
			}
		}
		if !errors.Is(err, want) || boundary == nil && want == nil {
			t.Errorf("while %v refuse, it gets %v, %v", refusing, boundary, err)
		}
	}
}

func TestASummaryComesWhicheverKeeperIsSilent(t *testing.T) {
	for seat := range fleet.Seats {
		f := newPreviewFleet(t, 5, 5, 5)
		f.keepers[seat].silent = true
		if page := f.wantHeights(f.query(preview.Request{Span: preview.Summary, Limit: 1, Landmarks: []wire.ID{f.chain[1].ID}}), 5); page.New != 3 {
			t.Errorf("without keeper %d it counts %d", seat, page.New)
		}
	}
}

func (*previewFleet) Queued(mono.Time, session.Server) bool { return false }

// give appends bundles to a keeper's log.
func (f *previewFleet) give(seat int, bundles ...*wire.Bundle) {
	s := f.keepers[seat].log.Store
	for _, b := range bundles {
		if err := errors.Join(s.Append(b), s.Flush()); err != nil {
			f.t.Fatal(err)
		}
	}
}

// branch returns two messages that follow the chain's first.
func (f *previewFleet) branch(text string) []*wire.Bundle {
	author := ed25519.NewKeyFromSeed(slices.Repeat([]byte{text[0]}, ed25519.SeedSize))
	first := wire.NewSolo(f.secret.Channel(), author, wire.Nonce{}, []wire.ID{f.chain[0].ID}, []byte(text))
	return []*wire.Bundle{first, wire.NewSolo(f.secret.Channel(), author, wire.Nonce{}, []wire.ID{first.ID}, []byte(text))}
}

// follow begins a query for what follows the end of the first keeper's log.
func (f *previewFleet) follow() *Query {
	return f.query(preview.Request{Span: preview.After, Position: f.keepers[0].log.Store.End(), Limit: 9})
}

// runBriefly runs a query that must not end yet.
func (f *previewFleet) runBriefly(q *Query) {
	f.t.Helper()
	if page, err := f.runFor(q, time.Second); page != nil || err != nil {
		f.t.Fatalf("it has ended with %+v, %v", page, err)
	}
}

func TestAPageHasAMessageThatTheOtherKeepersGotAfterTheyWereFirstAsked(t *testing.T) {
	t.Run("with two heads, of which each has one", func(t *testing.T) {
		f := newPreviewFleet(t, 1, 1, 1)
		q, left, right := f.follow(), f.branch("left"), f.branch("right")
		f.give(0, slices.Concat(left, right)...)
		f.runBriefly(q)
		f.give(1, left...)
		f.give(2, right...)
		f.wantHeights(q, 2, 3, 2, 3)
	})
	t.Run("at keepers whose logs are not whole", func(t *testing.T) {
		f := newPreviewFleet(t, 5, 5, 5)
		for _, k := range f.keepers[1:] {
			k.log.Store.AddSkipMarker(store.SkipMarker{Gaps: []wire.ID{{Height: 4}}, Floor: 5, LateUnder: 5})
			if err := k.log.Store.Flush(); err != nil {
				t.Fatal(err)
			}
			k.log.Store.ApplySkipMarker()
		}
		q, low := f.follow(), f.branch("low")
		f.give(0, low...)
		f.runBriefly(q)
		f.give(1, low...)
		f.wantHeights(q, 2, 3)
	})
}

func TestAnEmptyPageNeedsAKeeperThatHasAllThatAnotherHas(t *testing.T) {
	for name, news := range map[string]func(*previewFleet) []*wire.Bundle{
		"high": func(f *previewFleet) []*wire.Bundle { return f.chain[5:7] },
		"low":  func(f *previewFleet) []*wire.Bundle { return f.branch("low") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newPreviewFleet(t, 5, 5, 5)
			if f.wantHeights(f.follow()); f.made != fleet.Seats {
				t.Errorf("a quiet channel has taken %d calls", f.made)
			}
			f.give(1, news(f)...)
			f.wantHeights(f.follow()) // those are not kept yet
			f.give(2, news(f)...)
			if page, err := f.run(f.follow()); !errors.Is(err, store.ErrStalePosition) {
				t.Fatalf("a keeper that is cut off gives %+v, %v", page, err)
			}
			f.keepers[0].view = fleet.View{2}
			if page, err := f.run(f.follow()); !errors.Is(err, store.ErrStalePosition) {
				t.Fatalf("a keeper that the others have gone on without gives %+v, %v", page, err)
			}
			f.keepers[0].view = f.keepers[1].view
			q := f.follow()
			f.runBriefly(q)
			f.give(0, news(f)...)
			f.wantHeights(q, news(f)[0].ID.Height, news(f)[1].ID.Height)
		})
	}
}
