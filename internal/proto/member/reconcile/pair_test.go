package reconcile_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

const roundTrip = 90 * time.Millisecond

// log is a set of IDs as a Reconciler sees it.
type log struct {
	ids             []wire.ID // ascending
	watermark       uint64
	full, explained bool
	// blind makes it list nothing, so that every range that it asks about is listed to it.
	blind bool
	read  int
}

func logOf(sets ...[]wire.ID) *log {
	ids := slices.Concat(sets...)
	slices.SortFunc(ids, wire.ID.Compare)
	return &log{ids: ids}
}

func (l *log) List(from wire.ID, below uint64, into []wire.ID) ([]wire.ID, error) {
	at, _ := slices.BinarySearchFunc(l.ids, from, wire.ID.Compare)
	for ; !l.blind && at < len(l.ids) && l.ids[at].Height < below && len(into) < cap(into); at++ {
		into, l.read = append(into, l.ids[at]), l.read+1
	}
	return into, nil
}

func (l *log) Delivered(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(l.ids, id, wire.ID.Compare)
	return found
}

func (l *log) Top() uint64 {
	if len(l.ids) == 0 {
		return 0
	}
	return l.ids[len(l.ids)-1].Height
}

func (l *log) WatermarkFor(wire.ID) uint64   { return l.watermark }
func (l *log) Explained(wire.ID) bool        { return l.explained }
func (l *log) Known(id wire.ID) bool         { return l.Delivered(id) }
func (l *log) Full(*mesh.Peer, wire.ID) bool { return l.full }
func (l *log) FruitAt() mono.Time            { return 0 }

// chain returns count IDs above a height, stride apart.
func chain(rng *rand.Rand, above, stride uint64, count int) []wire.ID {
	ids := make([]wire.ID, count)
	for i := range ids {
		above += stride
		ids[i].Height = above
		binary.BigEndian.PutUint64(ids[i].Hash[:], rng.Uint64())
		binary.BigEndian.PutUint64(ids[i].Hash[12:], rng.Uint64())
	}
	return ids
}

// cost is what it took to find a difference.
type cost struct {
	found map[wire.ID]bool
	bytes int
	// first is when the lowest lacking ID was known, and took when all were.
	first, took time.Duration
}

// line carries frames with a fixed delay, and loses some.
type line struct {
	rng    *rand.Rand
	loss   float64
	bytes  int
	flying []pacetest.Frame
}

func (l *line) carry(frames []pacetest.Frame) {
	for _, f := range frames {
		if l.bytes += len(f.Data); l.rng.Float64() >= l.loss {
			f.At = f.At.Add(roundTrip / 2)
			l.flying = append(l.flying, f)
		}
	}
}

// compare has the asker follow a lead to the server, until its session ends.
func compare(rng *rand.Rand, loss float64, asker, server *log, lead wire.ID) cost {
	var out pacetest.Sender
	peer, net, c := mesh.NewPeer(0, roundTrip), line{rng: rng, loss: loss}, cost{found: map[wire.ID]bool{}}
	a, s := reconcile.New(&out, asker), reconcile.New(&out, server)
	lowest := wire.ID{Height: 1 << 60}
	a.Lead(peer, lead)
	for now := mono.Time(0); len(net.flying) > 0 || a.Deadline() != mono.Never; net.carry(out.Take()) {
		if len(net.flying) == 0 || a.Deadline() < net.flying[0].At {
			now = max(now, a.Deadline())
			a.Tick(now)
			continue
		}
		r := wire.NewReader(net.flying[0].Data)
		now, net.flying = net.flying[0].At, net.flying[1:]
		if frame.Kind(r.Byte()) == frame.KindCompare {
			s.Compare(now, peer, frame.ReadCompare(&r))
			continue
		}
		for _, id := range a.Verdict(now, peer, frame.ReadVerdict(&r)) {
			if c.found[id], c.took = true, time.Duration(now); id.Compare(lowest) < 0 {
				lowest, c.first = id, c.took
			}
		}
	}
	c.bytes = net.bytes
	return c
}
