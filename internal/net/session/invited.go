package session

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

const (
	// invitationLife is how long a host that is expected may take to send its hello.
	invitationLife = 5 * time.Second
	// A phone serves up to maxInvited sessions, and ends one whose unfinished requests exceed invitedBytes.
	maxInvited, invitedBytes = 64, 64 << 10
	// pacedBurst is how many bytes a paced server sends at once.
	pacedBurst = 4 * float64(segmentSize)
)

// inviting is the state of a phone that serves other phones. The zero value is a server that is open to all, and sends as fast as it can.
type inviting struct {
	// invited says until when each host may begin a session.
	invited map[netip.Addr]mono.Time
	pace    flow.Limit
	paced   flow.Bucket
}

// Invite opens the node's NAT to a caller. From its first use on, the server answers only the hosts that it has just
// invited, and sends all of them together no more than so many bytes a second.
func (e *Endpoint) Invite(now mono.Time, caller netip.AddrPort, rate float64) {
	if e.invited == nil {
		e.invited = map[netip.Addr]mono.Time{}
	}
	maps.DeleteFunc(e.invited, func(_ netip.Addr, until mono.Time) bool { return until <= now })
	e.invited[caller.Addr()], e.pace = now.Add(invitationLife), flow.Limit{Rate: rate, Burst: pacedBurst}
	e.SetBudget(rate)
	for range 2 {
		e.config.Send(caller, append([]byte{kindToCaller}, make([]byte, idEnd)...)) // for no session
	}
}

func (e *Endpoint) expects(now mono.Time, from netip.AddrPort) bool {
	return e.invited == nil || now < e.invited[from.Addr()] && len(e.guests)+len(e.greetings) < maxInvited
}

// Addr returns the address that the request has come from.
func (r Request) Addr() netip.AddrPort { return r.guest.addr }

// Held returns how many bytes of answers wait to be sent in the server's sessions. It leaves out what they have
// received, since a session keeps its last few segments for as long as it lasts, to rebuild a lost one from parity.
func (e *Endpoint) Held() int { return e.unsent }

// Dismiss ends the sessions of those that were invited.
func (e *Endpoint) Dismiss() {
	if e.invited == nil {
		return
	}
	clear(e.invited)
	for _, g := range slices.SortedFunc(maps.Values(e.guests), func(a, b *guest) int { return cmp.Compare(a.serial, b.serial) }) {
		if !g.unproved {
			g.sayGoodbye()
		}
		g.broken = true
		e.touch(&g.timer)
	}
}

// paced reports whether the stream shares its endpoint's limit.
func (s *stream) paced() bool { return s.header[0] == kindToCaller && s.endpoint.invited != nil }

// sendAt returns when that limit lets it send a new segment, after so many that it is about to.
func (s *stream) sendAt(now mono.Time, after int) mono.Time {
	if e := s.endpoint; s.paced() {
		if short := float64(after*segmentSize) - e.paced.Left(now, e.pace); short >= 0 {
			return now.Add(mono.Seconds((short + pacedBurst/2) / e.pace.Rate))
		}
	}
	return now
}
