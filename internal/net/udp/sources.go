package udp

import (
	"net/netip"
	"time"
)

// A remote address is remembered for one to two generations. Each lasts this long, or until it holds this many.
const generationLife, generationSize = 2 * time.Minute, 1 << 19

// sources remembers at which of the host's addresses each remote one last reached it, since only packets from there
// pass the remote's NAT. There is one exception, so that a host whose routes change follows them: where this host
// spoke first, and is answered at an address that the system chose, the system goes on choosing.
type sources struct {
	// Their values are control messages that set the source, or nil.
	young, old map[netip.AddrPort]*[]byte
	byLocal    map[netip.Addr]*[]byte
	since      time.Time
	// usual holds the addresses that the system has chosen for the default routes.
	usual map[netip.Addr]bool
	// preferred, if valid, is the source for a remote that has not been heard.
	preferred netip.Addr
}

func (s *sources) age() {
	if time.Since(s.since) <= generationLife && len(s.young) < generationSize {
		return
	}
	s.young, s.old, s.byLocal, s.since = map[netip.AddrPort]*[]byte{}, s.young, map[netip.Addr]*[]byte{}, time.Now()
	if s.usual == nil {
		s.usual = map[netip.Addr]bool{}
	}
	for _, addr := range RouteSources() {
		s.usual[addr] = true
	}
}

func (s *sources) from(local netip.Addr) *[]byte {
	if s.byLocal[local] == nil {
		s.byLocal[local] = new(sourceControl(local))
	}
	return s.byLocal[local]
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
	if (!known || control != nil || !s.usual[at]) && at.IsValid() && at.Zone() == "" && !at.IsLinkLocalUnicast() {
		control = s.from(at)
	}
	s.young[from] = control
}

// control returns the control message for a packet to remote, or nil.
func (s *sources) control(remote netip.AddrPort) []byte {
	s.age()
	control, known := s.find(remote)
	if !known {
		if s.preferred.BitLen() == remote.Addr().BitLen() && s.preferred.IsValid() {
			control = s.from(s.preferred)
		}
		s.young[remote] = control
	}
	if control == nil {
		return nil
	}
	return *control
}

func (s *sources) unpin(remote netip.AddrPort) {
	s.age() // the network may have changed during the write
	s.young[remote] = nil
}
