package testnet

import "errors"

// lateBuckets is how many whole milliseconds of lateness are told apart.
const lateBuckets = 1000

// Health tells how far the forwarder itself disturbed a run, warm-up and settling included.
type Health struct {
	// Sent counts the packets that this machine's nodes sent, and Arrived those that they were given.
	Sent    uint64 `json:"sent"`
	Arrived uint64 `json:"arrived"`
	// Overflows counts packets that were lost for want of room, and not by the scenario.
	Overflows uint64 `json:"overflows"`
	// LateP99 is the milliseconds, rounded up, within which 99% of the forwarder's steps followed
	// the time that they were due. A packet takes two steps.
	LateP99 int `json:"late_p99_ms"`
}

type tally struct {
	sent, arrived, overflows uint64
	late                     [lateBuckets]uint64
}

// Health returns the forwarder's own figures, after Carry and before Close.
func (n *Network) Health() (h Health, err error) {
	for _, at := range n.nodes {
		if at != nil {
			count, countErr := at.overflows()
			h.Overflows, err = h.Overflows+count, errors.Join(err, countErr)
		}
	}
	var late [lateBuckets]uint64
	var total, within uint64
	for _, w := range n.workers {
		h.Sent += w.tally.sent
		h.Arrived += w.tally.arrived
		h.Overflows += w.tally.overflows
		for ms, count := range w.tally.late {
			late[ms] += count
			total += count
		}
	}
	for ; within*100 < total*99; h.LateP99++ {
		within += late[h.LateP99]
	}
	return h, err
}
