package fetch

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// checks holds the bundles of a long catch-up that have the right hash, until their signatures have been checked. That is
// done in large batches, which take a third less time, and beside the node, which meanwhile takes packets.
type checks struct {
	unchecked      map[wire.ID]*Arrival
	uncheckedBytes int
	// filling is started at due, or when it is full. Batches in running are let out in order.
	filling *batch
	due     mono.Time
	running []*batch
	// checkedAt is when the first of them was done, or Never.
	checkedAt mono.Time
}

type batch struct {
	bundles    []*wire.Bundle
	signatures int
	forged     []*wire.Bundle
	checked    bool
}

// holds reports whether id needs no more fetching.
func (f *Fetcher) holds(id wire.ID) bool { return f.unchecked[id] != nil || f.View.Holds(id) }

func (f *Fetcher) checkLater(now mono.Time, a Arrival) {
	c := &f.checks
	if c.unchecked == nil {
		c.unchecked = map[wire.ID]*Arrival{}
	}
	if c.filling == nil {
		c.filling, c.due = new(batch), now.Add(batchWait)
	}
	b := a.Bundle
	c.unchecked[b.ID], c.uncheckedBytes = &a, c.uncheckedBytes+len(b.Raw)
	c.filling.bundles, c.filling.signatures = append(c.filling.bundles, b), c.filling.signatures+b.Signatures()
	if c.filling.signatures >= batchSignatures || f.flying == 0 {
		f.startBatch()
	}
}

func (f *Fetcher) startBatch() {
	next, codec := f.filling, f.Codec
	f.filling, f.checks.due, f.running = nil, mono.Never, append(f.running, next)
	f.Jobs.Start(offload.Job{
		Run: func() {
			if !codec.Verify(next.bundles...) {
				next.forged = slices.DeleteFunc(slices.Clone(next.bundles), func(b *wire.Bundle) bool { return codec.Verify(b) })
			}
		},
		Done: func(now mono.Time) {
			if next.checked = true; f.running[0] == next {
				f.checkedAt = now
				f.View.Resume()
			}
		},
	})
}

// Release turns the bundles that have been checked into arrivals. The caller takes those before each Tick.
func (f *Fetcher) Release(now mono.Time) {
	if f.checkedAt > now {
		return
	}
	for f.checkedAt = mono.Never; len(f.running) > 0 && f.running[0].checked; f.running = slices.Delete(f.running, 0, 1) {
		for _, b := range f.running[0].bundles {
			f.uncheckedBytes -= len(b.Raw)
			a := f.unchecked[b.ID]
			if a == nil || a.Bundle != b {
				continue
			}
			if delete(f.unchecked, b.ID); slices.Contains(f.running[0].forged, b) {
				f.Rejected, f.Shed = f.Rejected+1, true
			} else {
				f.arrive(now, *a)
			}
		}
	}
	if len(f.unchecked) == 0 {
		f.unchecked = nil
	}
	f.wake(now)
}

// forgetUnchecked drops what has come over a link that is gone, since an arrival must name a neighbour.
func (f *Fetcher) forgetUnchecked(p *mesh.Peer) {
	for id, a := range f.unchecked {
		if a.Holders = slices.DeleteFunc(a.Holders, func(holder *mesh.Peer) bool { return holder == p }); a.From == p {
			delete(f.unchecked, id)
			f.Shed = true
		}
	}
}
