package plan

import (
	"iter"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/scenario"
)

// FaultMemory is how long a fault between two phones excuses one from finding what the other holds.
const FaultMemory = 30 * time.Second

// Hit is one fault striking one node.
type Hit struct {
	// Fault is the index of the [[faults]] table. Round is shared by the hits that one table deals at
	// one time, and by no others: the nodes of a partition's round are one side.
	Fault, Round, Node int
	Kind               scenario.Kind
	// At and End are equal for Readdress, and for Join, which lasts from the start of the run to then.
	// Vanish ends at mono.Never.
	At, End            mono.Time
	OneWay, ClockStops bool
	Age, Offset        time.Duration
}

// From is when the node begins to suffer the hit.
func (h Hit) From() mono.Time {
	if h.Kind == scenario.Join {
		return 0
	}
	return h.At
}

// Covers reports whether the node is under the hit at a time.
func (h Hit) Covers(now mono.Time) bool { return h.From() <= now && now < h.End }

func (h Hit) overlaps(since, now mono.Time) bool { return h.From() <= now && h.End > since }

// History is a run's hits, and answers what state they put a node in. Between calls of Add, any number
// of goroutines may use it.
type History struct {
	// Hits are in order of At, except that all of kind Join come first.
	Hits []Hit

	byNode [][]int32
	cuts   bool // whether any hit is Offline or Partition
}

// NewHistory returns the history of a run with so many nodes.
func NewHistory(nodes int, hits []Hit) *History {
	h := &History{byNode: make([][]int32, nodes)}
	h.Add(hits...)
	return h
}

// Add appends hits.
func (h *History) Add(hits ...Hit) {
	for _, hit := range hits {
		h.byNode[hit.Node] = append(h.byNode[hit.Node], int32(len(h.Hits)))
		h.Hits = append(h.Hits, hit)
		h.cuts = h.cuts || hit.Kind == scenario.Offline || hit.Kind == scenario.Partition
	}
}

// Of yields a node's hits, in order.
func (h *History) Of(node int) iter.Seq[Hit] {
	return func(yield func(Hit) bool) {
		for _, i := range h.byNode[node] {
			if !yield(h.Hits[i]) {
				return
			}
		}
	}
}

func (h *History) any(node int, match func(*Hit) bool) bool {
	for _, i := range h.byNode[node] {
		if match(&h.Hits[i]) {
			return true
		}
	}
	return false
}

// Under reports whether a node is under a fault of the given kind.
func (h *History) Under(node int, kind scenario.Kind, now mono.Time) bool {
	return h.any(node, func(hit *Hit) bool { return hit.Kind == kind && hit.Covers(now) })
}

// Down reports whether a node has no process: it is stopped, gone, or yet to join.
func (h *History) Down(node int, now mono.Time) bool {
	return h.any(node, func(hit *Hit) bool { return hit.downs(now) })
}

func (h *Hit) downs(now mono.Time) bool { return h.Covers(now) && h.Kind.Stops() }

// Running reports whether a node is neither down nor frozen.
func (h *History) Running(node int, now mono.Time) bool {
	return !h.Down(node, now) && !h.Under(node, scenario.Pause, now)
}

// Joiner reports whether a node is absent at the start.
func (h *History) Joiner(node int) bool {
	return h.any(node, func(hit *Hit) bool { return hit.Kind == scenario.Join })
}

// Spared reports whether no fault ever hits a node.
func (h *History) Spared(node int) bool { return len(h.byNode[node]) == 0 }

// Remains reports whether a node is still there at the end.
func (h *History) Remains(node int) bool {
	return !h.any(node, func(hit *Hit) bool { return hit.Kind == scenario.Vanish })
}

// Skew returns how far a node's wall clock is off.
func (h *History) Skew(node int, now mono.Time) time.Duration {
	var skew time.Duration
	for hit := range h.Of(node) {
		if hit.Covers(now) {
			skew += hit.Offset
		}
	}
	return skew
}

// ClockStopped reports whether a node is frozen with its monotonic clock standing still.
func (h *History) ClockStopped(node int, now mono.Time) bool {
	return h.any(node, func(hit *Hit) bool { return hit.ClockStops && hit.Covers(now) })
}

// Stood returns how long a node's monotonic clock stood still from since to now.
func (h *History) Stood(node int, since, now mono.Time) (total time.Duration) {
	for hit := range h.Of(node) {
		if from, to := max(hit.At, since), min(hit.End, now); hit.ClockStops && from < to {
			total, since = total+to.Sub(from), to
		}
	}
	return total
}

// Passes reports whether the Offline and Partition faults let a packet through.
func (h *History) Passes(from, to int, now mono.Time) bool {
	return !h.cuts || (!h.any(from, func(hit *Hit) bool { return hit.Covers(now) && h.separates(hit, to) }) &&
		!h.any(to, func(hit *Hit) bool { return hit.Covers(now) && !hit.OneWay && h.separates(hit, from) }))
}

// CutOff reports whether, at any time from since to now, a fault kept two nodes from talking.
func (h *History) CutOff(a, b int, since, now mono.Time) bool {
	cuts := func(node, other int) bool {
		return h.any(node, func(hit *Hit) bool {
			return hit.overlaps(since, now) &&
				(hit.Kind.Stops() || hit.Kind == scenario.Pause || h.separates(hit, other))
		})
	}
	return cuts(a, b) || cuts(b, a)
}

// Connected reports whether a member that gives up on a message now should have found it at holder. Both are
// within reach, and from since on nothing has hit the holder or come between them. The member's own
// absence is no excuse, since it must compare with others before it gives anything up.
func (h *History) Connected(member, holder int, since, now mono.Time) bool {
	return h.Running(member, now) && h.Passes(member, holder, now) && !h.CutOff(holder, holder, since, now) &&
		!h.parted(member, holder, since, now) && !h.parted(holder, member, since, now)
}

// InReach is Connected for a holder that no fault ever hits.
func (h *History) InReach(member int, now mono.Time) bool {
	return h.Running(member, now) && !h.Under(member, scenario.Offline, now) && !h.any(member, func(hit *Hit) bool {
		return hit.Kind == scenario.Partition && hit.overlaps(now.Add(-FaultMemory), now)
	})
}

// parted reports whether a partition has hit a node and not another, at any time from since to now.
func (h *History) parted(node, other int, since, now mono.Time) bool {
	return h.any(node, func(hit *Hit) bool {
		return hit.Kind == scenario.Partition && hit.overlaps(since, now) && h.separates(hit, other)
	})
}

// separates reports whether a hit stops its node's packets to another node.
func (h *History) separates(hit *Hit, other int) bool {
	return hit.Kind == scenario.Offline || (hit.Kind == scenario.Partition &&
		!h.any(other, func(same *Hit) bool { return same.Round == hit.Round }))
}
