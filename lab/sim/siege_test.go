package sim

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

// Each false roster outbids whatever the members have issued since the one before.
func TestFalseRostersAtAnyPaceOnlyDelayMessages(t *testing.T) {
	for _, gap := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			besiege(t, busyRate, func(_ *story, r *rogue) {
				notice, due := frame.Notice{}, r.clock
				r.act = func() {
					if r.clock >= due {
						notice.Roster.Term += 100
						notice.Roster.Crew[0] = netip.AddrPortFrom(r.addr, uint16(notice.Roster.Term/100))
						r.tellAll(notice.Append(nil))
						due = r.clock.Add(gap)
					}
				}
			})
		})
	}
}

func TestRogueCannotFillParking(t *testing.T) {
	// mostParked is far under what a rogue sends in a siege and its aftermath.
	const mostParked = 1000
	for _, name := range []string{"cites what does not exist", "cites a towering height", "floods siblings", "shouts"} {
		t.Run(name, func(t *testing.T) {
			s, people := besiege(t, busyRate, misdeeds[name])
			s.expect(every(people, func(p *person) bool { return p.status().Parked <= mostParked }), "each phone parks a bounded amount")
		})
	}
}
