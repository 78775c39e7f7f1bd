package udp

import (
	"net/netip"
	"time"
)

// A remote address is remembered for one to two generations. Each lasts this long, or until it holds this many.
const generationLife, generationSize = 2 * time.Minute, 1 << 19

// sources remembers at which of the host's addresses a remote one first reached it, since only packets from
// there pass the remote's NAT. Where this host spoke first, the system's choice stands, and so follows the routes.
type sources struct {
	// Their values are control messages that set the source, or nil.
	young, old map[netip.AddrPort]*[]byte
	byLocal    map[netip.Addr]*[]byte
	since      time.Time
}

func (s *sources) age() {
	if time.Since(s.since) > generationLife || len(s.young) >= generationSize {
		*s = sources{map[netip.AddrPort]*[]byte{}, s.young, map[netip.Addr]*[]byte{}, time.Now()}
	}
}

func (s *sources) find(remote netip.AddrPort) (control *[]byte, known bool) {
	if control, known = s.young[remote]; !known {
		control, known = s.old[remote]
	}
	return control, known
}

func (s *sources) received(from netip.AddrPort, at netip.Addr) {
	s.age()
	control, known := s.find(from)
	if (!known || control != nil) && at.IsValid() && at.Zone() == "" && !at.IsLinkLocalUnicast() {
		if control = s.byLocal[at]; control == nil {
			control = new(sourceControl(at))
			s.byLocal[at] = control
		}
	}
	s.young[from] = control
}

// control returns the control message for a packet to remote, or nil.
func (s *sources) control(remote netip.AddrPort) []byte {
	s.age()
	control, known := s.find(remote)
	if !known {
		s.young[remote] = nil
	}
	if control == nil {
		return nil
	}
	return *control
}

func (s *sources) unpin(remote netip.AddrPort) { s.young[remote] = nil }
