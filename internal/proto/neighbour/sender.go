package neighbour

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// Sender is a Set as a pace.Sender. It sends at once whatever the allowance has room for.
type Sender Set

// Send implements pace.Sender.
func (s *Sender) Send(now mono.Time, to *mesh.Peer, terms pace.Terms, frame []byte) {
	link := (*Set)(s).Of(to)
	if s.Wait(now, terms.Class) > terms.Life {
		return
	}
	if terms.Apart {
		s.Flush()
	}
	if terms.Linger > 0 {
		link.PutLater(frame)
		return
	}
	if link.Put(frame); s.Trace && terms.Cargo.Bytes > 0 {
		s.loaded = append(s.loaded, terms.Cargo)
	}
}

// Post implements pace.Sender.
func (s *Sender) Post(now mono.Time, to netip.AddrPort, terms pace.Terms, frame []byte) {
	if s.Wait(now, terms.Class) > terms.Life {
		return
	}
	if s.Trace && terms.Cargo.Bytes > 0 {
		s.Cargo = append(s.Cargo, terms.Cargo)
	}
	(*Set)(s).Post(to, frame)
}

// Wait implements pace.Sender.
func (s *Sender) Wait(now mono.Time, class pace.Class) time.Duration {
	switch {
	case class == pace.History:
		return s.HistoryAt().Sub(now)
	case class <= pace.Publish || (*Set)(s).CanSpare():
		return 0
	}
	return (*Set)(s).Spared().Sub(now)
}

// Uplink implements pace.Sender.
func (s *Sender) Uplink() pace.Uplink {
	rate := s.limit().Rate
	return pace.Uplink{Rate: rate, Share: rate, Proven: s.capacity.proven, Limited: s.capacity.rate > 0, Metered: s.Metered}
}
