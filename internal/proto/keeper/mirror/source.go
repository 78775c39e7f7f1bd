package mirror

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
)

// This file chooses the seat whose feed a mirror reads. The packer has each bundle first, but its uplink also seeds the mesh, and
// may not carry all mirrors beside that. Each other seat has the same bundles a moment later.

const (
	// A mirror leaves a seat once it has lacked for slowAfter what any seat has had, and then prefers the others for slowFor. Each mirror
	// stretches both by up to as much again. So they leave one by one until the rest keep up, and do not return together.
	slowAfter, slowFor = 200 * time.Millisecond, 30 * time.Second
)

// owed is the top of a seat's log, which that seat named at some time. The stream itself cannot tell how old its bytes are.
type owed struct {
	top uint64
	at  mono.Time
}

// noteTop takes the top that a seat has named, unless the window has yet to reach an earlier one.
func (m *mirror) noteTop(now mono.Time, top uint64) {
	if m.filled && m.window.Top() >= m.owed.top {
		m.owed = owed{top, now}
	}
}

// reviewSource turns to another seat if that is better.
func (m *mirror) reviewSource(now mono.Time) {
	if m.window.Top() < m.owed.top && now.Sub(m.owed.at) >= m.stretched(slowAfter) {
		m.seats[m.source].slowUntil, m.owed = now.Add(m.stretched(slowFor)), owed{}
	}
	if source := m.chooseSource(now); source != m.source {
		m.source = source
		m.stopFollowing()
		m.seats[source].reportAt = now
	}
}

func (m *mirror) stretched(d time.Duration) time.Duration {
	return d + d*time.Duration(m.service.config.Self[1])/256
}

// chooseSource returns the seat that packs, unless that has lately been slow. But a mirror fills its window from another seat.
func (m *mirror) chooseSource(now mono.Time) int {
	alive := func(seat int) bool { return seat >= 0 && m.seats[seat].answers(now) }
	quick := func(seat int) bool { return alive(seat) && now >= m.seats[seat].slowUntil }
	best := func(seat int) bool { return quick(seat) && m.seats[seat].first == m.filled }
	order := [fleet.Seats]int{1, 2, 0} // the second seat is the one that covers for the packer
	if spreads := !m.filled || now < m.seats[0].slowUntil; spreads && m.service.config.Self[0]%2 == 1 {
		order[0], order[1] = 2, 1
	}
	for _, suits := range []func(int) bool{best, quick, alive} {
		if suits(m.source) {
			return m.source
		}
		for _, seat := range order {
			if suits(seat) {
				return seat
			}
		}
	}
	return m.source
}
