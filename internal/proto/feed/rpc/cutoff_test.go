package rpc

import (
	"encoding/binary"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

func (n *node) KeepsUp() bool { return true }

// cutOff is a keeper that hears no sibling.
type cutOff struct {
	*node
	recordSync RecordSync
}

func (cutOff) KeepsUp() bool            { return false }
func (c cutOff) RecordSync() RecordSync { return c.recordSync }

// watchCutOff makes so many watches at such a keeper. Each watcher that comes back makes another at once. It returns the number
// of watches that have ended with no view, by watcher.
func (w *world) watchCutOff(recordSync RecordSync, watchers int, comeBack bool) (ends []int) {
	k, p := w.keepers[0], w.phone()
	k.handler, ends = NewHandler(reception{k}, cutOff{k, recordSync}, secret), make([]int, watchers)
	var watch func(int)
	watch = func(i int) {
		fields := binary.AppendUvarint(wire.AppendIDs(nil, k.Heads()), k.summons.digest())
		p.client.call(w.now, 0, kindWatch, fields, func(_ mono.Time, s standing, _ *wire.Reader) {
			if s.view == (fleet.View{}) {
				ends[i]++
			}
			if comeBack {
				watch(i)
			}
		})
	}
	for i := range watchers {
		watch(i)
	}
	return ends
}

func TestAKeeperThatIsCutOffDoesNotHaveACrowdComeBackEachSecond(t *testing.T) {
	w := newWorld(t, 1)
	ends, sum := w.watchCutOff(nil, 2000, true), 0
	w.run(20*time.Second, nil)
	for i, count := range ends {
		if sum += count; count == 0 {
			t.Fatalf("watcher %d has not been told", i)
		}
	}
	unmet.Bound(t, sum <= 20*250, "%d watches have ended in 20 s, and 5,000 would be bearable", sum)
}

func TestAKeeperThatIsCutOffTellsEachWatcherInTime(t *testing.T) {
	for name, c := range map[string]struct {
		recordSync RecordSync
		watchers   int
		within     time.Duration
	}{
		"a few":            {nil, 150, 2500 * time.Millisecond},
		"an owned channel": {struct{ RecordSync }{}, 2000, 3500 * time.Millisecond},
		"a crowd":          {nil, 15_000, 3500 * time.Millisecond},
	} {
		w := newWorld(t, 1)
		ends := w.watchCutOff(c.recordSync, c.watchers, false)
		w.run(c.within, nil)
		for i, count := range ends {
			if count != 1 {
				t.Fatalf("%s: watcher %d was told %d times", name, i, count)
			}
		}
	}
}
