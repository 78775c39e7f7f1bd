package recovery_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/proto/member/recovery"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
	"kestrel.example/skein/internal/store"
)

// author has a log in which the entry at each index has that height. The messages at even heights have returned.
type author struct {
	stored  folder.Membership
	entries uint64
	waiting []func(mono.Time)
}

func (a *author) open() *recovery.Returns {
	return recovery.NewReturns(0, a, a, &a.stored, outbox.NewReturned(&pacetest.Sender{}, nil))
}

func (a *author) commit() {
	for _, done := range a.waiting {
		done(0)
	}
	a.waiting = nil
}

func (a *author) Store()                           {}
func (a *author) ReviewIn(time.Duration)           {}
func (a *author) AfterCommit(done func(mono.Time)) { a.waiting = append(a.waiting, done) }
func (a *author) HasReturned(m *wire.Message) bool { return m.ID.Height%2 == 0 }
func (a *author) Unsynced(wire.ID) bool            { return false }
func (a *author) ConfirmedAgain([]wire.ID)         {}
func (a *author) First() store.Position            { return store.Position{} }
func (a *author) End() store.Position              { return store.Position{Index: a.entries} }

func (a *author) Entry(id wire.ID) (store.Entry, error) {
	return store.Entry{Position: store.Position{Index: id.Height}, Message: &wire.Message{ID: id}}, nil
}

func (a *author) Read(after store.Position, into []store.Entry) ([]store.Entry, error) {
	e, err := a.Entry(at(after.Index + 1))
	return append(into, e), err
}

func TestMessageReturnsOnlyOnceARestartWouldFindIt(t *testing.T) {
	a := &author{entries: 2}
	r, full := a.open(), errors.New("the disk is full")
	if r.Expect(folder.CauseLog); r.Admit(0, at(4), nil) != nil {
		t.Fatal("a folder that has its outbox holds a message back")
	}
	r.Expect(folder.CauseBackup)
	held := r.Admit(0, at(4), nil)
	a.commit()
	if unwritten, admitted := r.Admit(0, at(4), full), r.Admit(0, at(4), nil); !errors.Is(held, recovery.ErrHeld) || !errors.Is(unwritten, full) || admitted != nil {
		t.Fatalf("before the commit: %v; if that fails: %v; after it: %v", held, unwritten, admitted)
	}
	a.entries = 4
	for _, r := range []*recovery.Returns{r, a.open()} {
		for _, when := range []string{"before", "after"} {
			if got := []bool{r.LacksReceipts(at(2)), r.LacksReceipts(at(3)), r.LacksReceipts(at(4))}; !slices.Equal(got, []bool{false, false, true}) {
				t.Errorf("%s the log is read, these lack receipts: %v", when, got)
			}
			r.Review(0)
		}
	}
}

func TestEarlyMessagesThatTheOriginalDeliveredAreNotPublishedAgain(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	own := func(after wire.ID, date uint64) *wire.Bundle {
		return wire.NewDated(wire.ChannelID{}, key, wire.Nonce{1}, date, []wire.ID{after}, nil)
	}
	shared := own(at(4), 100)
	repeating, forgotten := own(shared.ID, 150), own(shared.ID, 200)
	later := own(repeating.ID, 900)
	e := recovery.NewEarly([]*wire.Bundle{shared}, 4, false)
	e.Add(repeating)
	e.Add(later)
	e.Forgotten(&forgotten.Messages[0])
	e.Arrived(forgotten)
	if got := e.Unshared(); !slices.Equal(got, []*wire.Bundle{repeating, later}) || !e.MayRepeat(repeating) || e.MayRepeat(later) {
		t.Errorf("%d are published again; may repeat: %v, %v", len(got), e.MayRepeat(repeating), e.MayRepeat(later))
	}
	if count := e.Fitting([]*wire.Bundle{own(at(3), 0), repeating}); count != 1 {
		t.Errorf("a bundle takes %d messages, of which one cannot repeat and would be reported as a gap", count)
	}
}
