package sim

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// blackholes is the customs of a run with blackhole faults. It changes only between windows, which is
// soon enough: no packet arrives in the window in which it is sent.
type blackholes []*blackhole

// blackhole is one round of the fault.
type blackhole struct {
	fault, round int
	at           mono.Time
	ends         map[int]mono.Time // by the phone hit
	firstEnd     mono.Time

	message *wire.ID // the first one sent in the first channel from at on
	// unit has the bundle in which the message was published, and each message of that bundle, which
	// may also travel alone. The value is the share of a copy of the message that one byte of it is.
	unit map[wire.ID]float64
}

func (holes *blackholes) add(hit plan.Hit) {
	if hit.Kind != scenario.Blackhole {
		return
	}
	if n := len(*holes); n == 0 || (*holes)[n-1].round != hit.Round {
		*holes = append(*holes, &blackhole{fault: hit.Fault, round: hit.Round, at: hit.At, ends: map[int]mono.Time{}, firstEnd: mono.Never})
	}
	hole := (*holes)[len(*holes)-1]
	hole.ends[hit.Node], hole.firstEnd = hit.End, min(hole.firstEnd, hit.End)
}

func (holes *blackholes) sent(h *host, channel int, id wire.ID) {
	for _, hole := range *holes {
		if channel == 0 && hole.message == nil && h.clock >= hole.at {
			h.world.later(h, func() error {
				if hole.message == nil {
					hole.message = &id
				}
				return nil
			})
		}
	}
}

func (holes *blackholes) published(h *host, b *wire.Bundle) {
	for _, hole := range *holes {
		if hole.unit == nil && h.clock >= hole.at {
			h.world.later(h, func() error {
				hole.consider(b)
				return nil
			})
		}
	}
}

func (hole *blackhole) consider(b *wire.Bundle) {
	if hole.unit != nil || hole.message == nil || b.Find(*hole.message) == nil {
		return
	}
	hole.unit = map[wire.ID]float64{}
	for i := range b.Messages {
		hole.unit[b.Messages[i].ID] = 0
	}
	hole.unit[*hole.message] = 1 / float64(len(b.Find(*hole.message).Alone().Raw))
	hole.unit[b.ID] = 1 / float64(len(b.Raw))
}

func (holes *blackholes) departs(from *host, to int, cargo []engine.Cargo) {
	for _, hole := range *holes {
		if from.clock < max(hole.firstEnd, hole.ends[to]) {
			continue
		}
		for _, c := range cargo {
			if share := hole.unit[c.ID]; share > 0 {
				from.recorder.Repair(hole.fault, share*float64(c.Bytes))
			}
		}
	}
}

func (holes *blackholes) admits(to int, now mono.Time, cargo []engine.Cargo) bool {
	for _, hole := range *holes {
		for _, c := range cargo {
			if _, inside := hole.unit[c.ID]; inside && now < hole.ends[to] {
				return false
			}
		}
	}
	return true
}
