// Package pacetest has a pace.Sender for scripted tests.
package pacetest

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Frame is one frame that was queued.
type Frame struct {
	pace.Terms
	At mono.Time
	// To is nil for a letter, which goes to Addr.
	To   *mesh.Peer
	Addr netip.AddrPort
	Data []byte
}

// Sender records frames. The zero value is a phone's uplink with nothing waiting. mesh.NewPeer makes links for it.
type Sender struct {
	// Frames holds what has been queued since the last Take, oldest first, less what a Key has replaced.
	Frames []Frame
	// Waits is what Wait returns for each class.
	Waits [pace.History + 1]time.Duration
	// Link is what Uplink returns, unless it is zero.
	Link pace.Uplink
	// Probed is the rate of the last Probe.
	Probed float64
}

// Send implements pace.Sender.
func (s *Sender) Send(now mono.Time, to *mesh.Peer, terms pace.Terms, frame []byte) {
	s.add(Frame{Terms: terms, At: now, To: to, Data: frame}, mesh.MaxPayload)
}

// Post implements pace.Sender.
func (s *Sender) Post(now mono.Time, to netip.AddrPort, terms pace.Terms, frame []byte) {
	s.add(Frame{Terms: terms, At: now, Addr: to, Data: frame}, mesh.MaxLetter)
}

func (s *Sender) add(f Frame, most int) {
	if len(f.Data) > most || f.Life <= 0 {
		panic("pacetest: a frame must fit one packet, and have a life")
	}
	f.Data = slices.Clone(f.Data)
	if f.Key != 0 {
		s.Frames = slices.DeleteFunc(s.Frames, func(old Frame) bool { return old.Key == f.Key && old.To == f.To && old.Addr == f.Addr })
	}
	s.Frames = append(s.Frames, f)
}

// Withdraw implements pace.Sender.
func (s *Sender) Withdraw(to *mesh.Peer, key uint64) {
	s.Frames = slices.DeleteFunc(s.Frames, func(f Frame) bool { return f.Key == key && f.To == to })
}

// Wait implements pace.Sender.
func (s *Sender) Wait(_ mono.Time, class pace.Class) time.Duration { return s.Waits[class] }

// Uplink implements pace.Sender.
func (s *Sender) Uplink() pace.Uplink {
	if s.Link == (pace.Uplink{}) {
		return pace.Uplink{Rate: pace.Allowance, Share: pace.Allowance, Proven: pace.Allowance}
	}
	return s.Link
}

// Probe implements pace.Sender.
func (s *Sender) Probe(_ mono.Time, rate float64) { s.Probed = rate }

// Take returns the frames that wait, as if they had left.
func (s *Sender) Take() []Frame {
	frames := s.Frames
	s.Frames = nil
	return frames
}
