package fallback

import "time"

const (
	// While it sends, a node is asked every troubleEvery whether a channel is in trouble. It takes troubleLooks in a row.
	troubleEvery, troubleLooks = 2 * time.Second, 2
	// The pause after a search that has found nothing better doubles within these bounds.
	huntSoonest, huntRarest = 5 * time.Second, serverProof
)

// hunts paces the searches for a better way while the present one carries something. The servers may be down or
// overloaded, and then probes and dials only add to that. Only Run uses it.
type hunts struct {
	looks int
	pause time.Duration
	last  time.Time
}

func (h *hunts) note(troubled bool) {
	if h.looks++; !troubled {
		h.looks = 0
	}
}

func (h *hunts) troubled() bool { return h.looks >= troubleLooks }

func (h *hunts) due() bool { return time.Since(h.last) >= h.pause }

func (h *hunts) putOff() {
	if time.Since(h.last) > 2*huntRarest {
		h.pause = 0
	}
	h.pause, h.last = min(max(2*h.pause, huntSoonest), huntRarest), time.Now()
}

// hasten follows a wake or a change of network.
func (h *hunts) hasten() { h.pause = min(h.pause, huntSoonest) }
