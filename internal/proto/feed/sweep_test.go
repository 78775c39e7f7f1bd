package feed

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/store"
)

// followed is a log of so many records, and the host of its server. It counts how often a reader's right is checked.
type followed struct {
	oneRecord
	records store.Cursor
	checks  int
	server  *Server
}

func (f *followed) FirstAbove(uint64) store.Cursor { return f.records }

func (f *followed) Scan(from store.Cursor, _ int, _ func(wire.ID) bool) ([]store.Stored, store.Cursor, bool) {
	return slices.Repeat([]store.Stored{{Raw: []byte("bundle")}}, int(f.records-from)), f.records, true
}

func (f *followed) Refusal(wire.Key) []byte {
	f.checks++
	return nil
}

func (*followed) Busy(session.Request) []byte { return nil }
func (*followed) Swamped(mono.Time) bool      { return false }
func (*followed) Erasures() uint64            { return 0 }
func (*followed) Touch()                      {}

func newFollowed() *followed {
	f := new(followed)
	f.server = NewServer(f, f, true)
	for range manyStreams {
		st := &stream{server: f.server, plan: newPlan(&f.server.memory, new(Request), 0), source: &source{closed: true}, hungry: true, stands: true, chunkSize: firstChunk}
		st.guided, st.plan.atEnd, f.server.streams = true, true, append(f.server.streams, st)
	}
	f.server.Tick(at(1000))
	f.checks = 0
	return f
}

func at(milliseconds time.Duration) mono.Time { return mono.Time(milliseconds * time.Millisecond) }

// tick returns how many streams have got a chunk, and has those ask for the next.
func (f *followed) tick(now mono.Time) (supplied int) {
	f.server.Tick(now)
	for _, st := range f.server.streams {
		if !st.hungry {
			st.hungry, supplied = true, supplied+1
		}
	}
	return supplied
}

func TestManyStreamsAreLeftAloneWhileNothingIsNewButNotForLong(t *testing.T) {
	f := newFollowed()
	if f.tick(at(1010)); f.checks > 0 {
		t.Fatalf("%d streams are looked at", f.checks)
	}
	if due := f.server.Deadline(); due > at(1100) || f.tick(due) > 0 || f.checks != manyStreams || f.server.Deadline() != mono.Never {
		t.Fatalf("at %v the rights of %d readers are checked, and the next tick is at %v", due, f.checks, f.server.Deadline())
	}
}

func TestManyStreamsGetANewRecordAtOnce(t *testing.T) {
	f := newFollowed()
	f.records++
	if supplied := f.tick(at(1001)); supplied != manyStreams || f.checks != manyStreams {
		t.Fatalf("%d streams get it, after %d checks", supplied, f.checks)
	}
}

func TestManyStreamsGetANoteWhenItIsDue(t *testing.T) {
	f := newFollowed()
	f.server.Tell(at(1010), Note{Kind: NoteGuide})
	if supplied := f.tick(at(1100)); supplied > 0 {
		t.Fatalf("%d streams get it early", supplied)
	}
	if due := f.server.Deadline(); due != at(1010).Add(noteDelay) || f.tick(due) != manyStreams {
		t.Fatalf("it does not leave at %v", due)
	}
}

func TestAStreamThatIsHeldBackAmongManyGoesOnInTime(t *testing.T) {
	f := newFollowed()
	f.server.Share(new(Egress))
	f.server.egress.NoteLag(at(1000), 15*time.Millisecond)
	held := f.server.streams[0]
	held.counted, held.admitted, held.suppliedAt = true, true, at(1000)
	f.records++
	if supplied := f.tick(at(1001)) + f.tick(at(1010)); supplied != manyStreams-1 {
		t.Fatalf("%d streams get the record at once", supplied)
	}
	if due := f.server.Deadline(); due != at(1030) || f.tick(due) != 1 {
		t.Fatalf("the last does not get it at %v", due)
	}
}
