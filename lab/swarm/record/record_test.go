package record

import (
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/plan"
)

// write adds events through a log that it leaves open, as a killed process would.
func write(t *testing.T, path string, events ...Event) {
	t.Helper()
	log, err := Append(path, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	for _, e := range events {
		if err := log.Add(e); err != nil {
			t.Fatal(err)
		}
	}
}

func got(at mono.Time) Event {
	return Event{Kind: Got, At: at, Seq: plan.Seq(at), Position: Position{Index: uint64(at)}}
}

func TestWritersCarryOnAcrossWindows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	var want, read []Event
	for _, count := range []int64{3, window - 3, 1, 2 * window} {
		first := len(want)
		for range count {
			want = append(want, got(mono.Time(len(want))))
		}
		write(t, path, want[first:]...)
	}
	next, err := Read(path, 0, func(e Event) { read = append(read, e) })
	if err != nil || next != int64(len(want)) || !slices.Equal(read, want) {
		t.Fatalf("read %d of %d events, with error %v", next, len(want), err)
	}
}

func TestALedgerForgetsWhatWasSetBack(t *testing.T) {
	back := func(at, to mono.Time) Event { return Event{Kind: SetBack, At: at, Then: to} }
	for name, c := range map[string]struct {
		events []Event
		want   []plan.Seq
		wiped  bool
	}{
		"rollback":                {[]Event{got(1), got(2), back(3, 1), got(4)}, []plan.Seq{1, 4}, false},
		"wipe":                    {[]Event{got(1), back(2, -1), got(3)}, []plan.Seq{3}, true},
		"rollback to before wipe": {[]Event{got(1), got(2), back(3, -1), got(4), back(5, 1)}, []plan.Seq{1}, false},
	} {
		path := filepath.Join(t.TempDir(), "record")
		write(t, path, c.events...)
		var kept []plan.Seq
		l, err := Load(path, func(e Event) { kept = append(kept, e.Seq) })
		if err != nil || !slices.Equal(kept, c.want) || l.Wiped != c.wiped || l.Positions[0].Index != uint64(c.want[len(c.want)-1]) {
			t.Errorf("%s: kept %v in ledger %+v, with error %v", name, kept, l, err)
		}
	}
}

func TestAConfirmationMayOvertakeTheReturnOfSend(t *testing.T) {
	l, early, waiting := NewLedger(), wire.ID{Height: 1}, wire.ID{Height: 2}
	for _, e := range []Event{{Kind: Confirmed, ID: early}, {Kind: Saved, ID: early}, {Kind: Saved, ID: waiting}} {
		l.Enter(e)
	}
	if _, ok := l.Unconfirmed[waiting]; !ok || len(l.Unconfirmed) != 1 {
		t.Fatalf("unconfirmed: %v", l.Unconfirmed)
	}
}

func TestLiveReaderSeesNoHalfWrittenEvent(t *testing.T) {
	const count = 500_000
	path := filepath.Join(t.TempDir(), "app")
	log, err := Append(path, 0)
	if err != nil {
		t.Fatal(err)
	}
	event := func(n uint64) Event { return Event{Kind: Got, Channel: int32(n), Position: Position{n, n}} }
	var read atomic.Int64
	written := make(chan error, 1)
	go func() {
		for n := range uint64(count) {
			for read.Load() < int64(n)-4 { // so that the reader is always at the end
				runtime.Gosched()
			}
			_ = log.Add(event(n)) // Close reports it
		}
		written <- log.Close()
	}()
	torn := 0
	for next := uint64(0); next < count; read.Store(int64(next)) {
		if _, err := Read(path, int64(next), func(e Event) {
			if e != event(next) {
				torn++
			}
			next++
		}); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-written; err != nil || torn > 0 {
		t.Errorf("%d events were torn; %v", torn, err)
	}
}
