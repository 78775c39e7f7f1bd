package mesh

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// lateMisses is how many late echoes in a row must fail before the NAT is blamed: once in 300 times at 24% loss.
	lateMisses = 4
	// echoMargin is how long before the next round a late echo is due.
	echoMargin = time.Second
	// trialLife is how long a shortened period stands, in case it was loss that shortened it.
	trialLife = 2 * time.Hour
)

// periods are the times between keep-alives, for mappings of 30, 20, 15 and 10 s.
var periods = [...]time.Duration{keepAliveEvery, 18 * time.Second, 13 * time.Second, 9 * time.Second}

// mappingTrial finds out how long the NAT keeps a mapping. The node asks an introducer for an echo just
// before its next round, and shortens the rounds until one gets in.
type mappingTrial struct {
	// with is the introducer that has been asked.
	with    netip.AddrPort
	askedAt mono.Time
	step    uint8 // in periods
	misses  uint8
	passed  bool
	// inRound is true for the first second after askedAt, and renewed once a later packet has gone to the introducer.
	inRound, renewed bool
}

func (m *mappingTrial) period() time.Duration { return periods[m.step] }

func (m *mappingTrial) begin(now mono.Time, with netip.AddrPort) {
	m.with, m.askedAt, m.inRound, m.renewed = with, now, true, false
}

// sent notes a packet. One that comes after the round renews the mapping, so the echo proves nothing and counts as a miss.
func (m *mappingTrial) sent(to netip.AddrPort) {
	m.renewed = m.renewed || to == m.with && !m.inRound
}

func (m *mappingTrial) echoed(now mono.Time, from netip.AddrPort) {
	if from == m.with && !m.renewed && now.Sub(m.askedAt) >= m.period()-echoMargin {
		m.with, m.passed = netip.AddrPort{}, true
	}
}

// conclude ends a round, and reports whether the next is to hold a trial.
func (m *mappingTrial) conclude(now mono.Time) bool {
	if m.step > 0 && now.Sub(m.askedAt) > trialLife {
		*m = mappingTrial{}
	}
	// A round that comes late, after a pause, has missed its echo for that reason.
	if m.with.IsValid() && now.Sub(m.askedAt) < m.period()+echoMargin {
		if m.misses++; m.misses == lateMisses {
			m.misses, m.step = 0, m.step+1
			m.passed = int(m.step) == len(periods)-1
		}
	}
	m.with = netip.AddrPort{}
	return !m.passed
}
