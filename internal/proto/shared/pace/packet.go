package pace

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// packet is the packet being filled.
type packet struct {
	data   []byte
	frames []*frame
	cargo  []Cargo
}

// takes reports whether f fits, and need not be kept apart from a frame in the packet. An oversized frame goes alone.
func (p *packet) takes(f *frame, room int) bool {
	return len(p.frames) == 0 || len(p.data)+len(f.data) <= room &&
		!slices.ContainsFunc(p.frames, func(other *frame) bool { return other.born == f.born && other.turn != f.turn })
}

// serve gives o its turn in a class. It sends one packet, which begins with that class's oldest frame and is
// filled with whatever else waits for the receiver. It returns the bytes sent, on the wire.
func (s *Scheduler) serve(now mono.Time, o *outlet, class Class) (bytes int) {
	q, p := o.queue, &s.packet
	if class == History && o.peer != nil {
		s.watchPath(now, o.peer)
	}
	if path := s.paths[o.peer]; path != nil && o.heldUntil == 0 && path.bucket.Left(now, path.pace()) <= 0 {
		path.held = true
		q.hold(o, path.bucket.Refilled(now, path.pace()))
	}
	if class == Answer && o.run == 0 && o.ahead > 0 {
		o.ahead--
	} else if o.ready(class) {
		s.fill(now, o, class)
	}
	if len(p.frames) > 0 {
		born := p.frames[0].born
		for list := range lingering + 1 {
			if len(o.lists[list].all) > 0 && list != class && (o.ready(list) || list == lingering) {
				s.fill(now, o, list)
			}
		}
		bytes = s.transmit(now, o)
		if class == Answer && o.keepsTurn(born) {
			o.ahead++
			q.rings[class].pushFront(o, class)
		}
	}
	q.enrol(o, class)
	q.settle(o)
	return bytes
}

// keepsTurn reports whether o has more of the answer that was queued at born. Askers that took turns by the packet would all
// finish last, or too late. One that is served whole can serve the others.
func (o *outlet) keepsTurn(born mono.Time) bool {
	rest := o.lists[Answer].all
	if o.run++; len(rest) == 0 || rest[0].born != born || o.run == longestRun {
		o.run = 0
	}
	return o.run > 0
}

// fill moves frames from the front of a list to the packet, and drops those that are late.
func (s *Scheduler) fill(now mono.Time, o *outlet, list Class) {
	p, waiting := &s.packet, &o.lists[list]
	for len(waiting.all) > 0 && (waiting.all[0].expires < now || p.takes(waiting.all[0], o.room())) {
		f := o.queue.remove(o, list, 0)
		if f.expires < now {
			s.dropped++
			f.free()
			continue
		}
		p.data, p.frames = append(p.data, f.data...), append(p.frames, f)
		if s.trace && f.cargo.Bytes > 0 {
			p.cargo = append(p.cargo, f.cargo)
		}
	}
}

func (s *Scheduler) transmit(now mono.Time, o *outlet) (bytes int) {
	p := &s.packet
	if o.peer == nil {
		o.queue.wire.Post(now, o.addr, p.data)
		bytes = len(p.data) + mesh.LetterOverhead
	} else {
		if slices.ContainsFunc(p.frames, func(f *frame) bool { return f.class != Control || f.cargo.Bytes > 0 }) {
			o.queue.wire.Send(now, o.peer, p.data)
		} else {
			o.queue.wire.Signal(now, o.peer, p.data)
		}
		bytes = len(p.data) + mesh.PacketOverhead
	}
	for _, f := range p.frames {
		f.free()
	}
	clear(p.frames)
	p.data, p.frames, p.cargo = p.data[:0], p.frames[:0], p.cargo[:0]
	return bytes
}

// Cargo describes the packet that is leaving, if the scheduler traces.
func (s *Scheduler) Cargo() []Cargo { return s.packet.cargo }
