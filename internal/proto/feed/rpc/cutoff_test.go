package rpc

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

func (n *node) KeepsUp() bool { return true }

// cutOff is a keeper that hears no sibling.
type cutOff struct {
	*node
	recordSync RecordSync
}

func (cutOff) KeepsUp() bool            { return false }
func (c cutOff) RecordSync() RecordSync { return c.recordSync }

// watchCutOff makes so many watches at such a keeper. It returns the number that have ended with no view, by watcher.
func (w *world) watchCutOff(recordSync RecordSync, watchers int) (ends []int) {
	k, p := w.keepers[0], w.phone()
	k.handler, ends = NewHandler(reception{k}, cutOff{k, recordSync}, secret), make([]int, watchers)
	fields := binary.AppendUvarint(wire.AppendIDs(nil, k.Heads()), k.summons.digest())
	for i := range watchers {
		p.client.call(w.now, 0, kindWatch, fields, func(_ mono.Time, s standing, _ *wire.Reader) {
			if s.view == (fleet.View{}) {
				ends[i]++
			}
		})
	}
	return ends
}

// recovering is a keeper that hears no sibling until a time.
type recovering struct {
	*node
	until mono.Time
}

func (r recovering) KeepsUp() bool { return r.w.now >= r.until }

// cutOffAll has no keeper hear a sibling for some time. It returns how many watches each has got so far.
func (w *world) cutOffAll(length time.Duration) *[fleet.Seats]int {
	var watches [fleet.Seats]int
	for seat, k := range w.keepers {
		k.handler = NewHandler(reception{k}, recovering{k, w.now.Add(length)}, secret)
		serve := k.endpoint.Handler
		k.endpoint.Handler = func(now mono.Time, r session.Request) {
			watches[seat] += int(flag(kindOf(r.Body) == kindWatch))
			serve(now, r)
		}
	}
	return &watches
}

func TestKeepersThatAreCutOffDoNotHaveACrowdComeBackEachSecond(t *testing.T) {
	const crowd = 100
	w := newWorld(t, 1)
	watches := w.cutOffAll(time.Hour)
	for range crowd {
		w.phone().look()
	}
	w.run(20*time.Second, nil)
	if most := slices.Max(watches[:]); most < crowd || most > crowd*5/2 {
		t.Errorf("%d phones have made these watches at each keeper in 20 s: %v", crowd, *watches)
	}
}

func TestAPhoneThatWaitsToLookAgainFollowsButIsNotAssured(t *testing.T) {
	w := newWorld(t, 1)
	w.cutOffAll(time.Minute)
	bob := w.phone()
	bob.look()
	for began, doubtedAt := w.now, w.now; w.now.Sub(began) < 50*time.Second; w.run(trip/10, nil) {
		if !bob.client.Assured() {
			doubtedAt = w.now
		} else if assured := w.now.Sub(doubtedAt); assured > 2500*time.Millisecond {
			t.Fatalf("Bob has been assured for %v by keepers that are cut off", assured)
		}
	}
	w.within(50, "the next pause", func() bool { return bob.client.lookAgainAt.Sub(w.now) > time.Second })
	news := w.keepers[0].chain(1, 10)
	give(news, w.keepers...)
	w.within(1, "the feed", func() bool { return bob.Has(news[0].ID) })

	w.run(25*time.Second, nil)
	if w.run(time.Minute, func() bool { return !bob.client.Assured() }) {
		t.Error("Bob is not assured, though the keepers have heard each other again")
	}
}

// noRecords is the state of an owned channel in which nothing has happened.
type noRecords struct{ RecordSync }

func (noRecords) Digest() uint64 { return 0 }

// ownedMember is a member of such a channel.
type ownedMember struct{ *node }

func (ownedMember) RecordSync() RecordSync { return noRecords{} }

func TestAPhoneThatWaitsToLookAgainTakesItsRecordsForStale(t *testing.T) {
	w := newWorld(t, 1)
	w.cutOffAll(time.Minute)
	bob := w.phone()
	bob.look()
	w.within(50, "the pause", func() bool { return bob.client.lookAgainAt != 0 })
	if bob.client.member = (ownedMember{bob}); bob.client.isInformed(w.now) {
		t.Error("Bob would serve others, though no watch tells him of bans")
	}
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
		ends := w.watchCutOff(c.recordSync, c.watchers)
		w.run(c.within, nil)
		for i, count := range ends {
			if count != 1 {
				t.Fatalf("%s: watcher %d was told %d times", name, i, count)
			}
		}
	}
}
