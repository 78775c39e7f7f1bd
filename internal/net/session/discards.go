package session

import "kestrel.example/skein/internal/format/wire"

// This file reports the bytes of streams and long answers that reach a caller in vain. An answer that needs several packets is nearly always
// a page of bundles. Short answers, such as those to looks, are left out.

// OnDiscard sets a function that is told of such bytes. It must not call the endpoint.
func (e *Endpoint) OnDiscard(report func(bytes int)) {
	e.discarded = report
	e.reader.OnDiscard(report)
}

func (e *Endpoint) discard(bytes int) {
	if e.discarded != nil && bytes > 0 {
		e.discarded(bytes)
	}
}

// discardAnswer reports a whole answer whose call was cancelled.
func (e *Endpoint) discardAnswer(answer []byte) {
	if len(answer) > segmentSize {
		e.discard(len(answer))
	}
}

// discardPacket reports a packet for a session that has ended. It cannot be read, so only its length shows that it is part of a long answer.
func (e *Endpoint) discardPacket(packet []byte) {
	if len(packet) > segmentSize {
		e.discard(segmentSize)
	}
}

// discardSegment reports a segment that has come before.
func (s *stream) discardSegment(chunks []byte) {
	r := wire.NewReader(chunks)
	if isPart := r.Uvarint()&1 == 1; isPart && s.header[0] == kindToServer {
		s.endpoint.discard(len(chunks))
	}
}

// discardUnfinished reports the answers that are incomplete when the session ends.
func (c *caller) discardUnfinished() {
	if c.stream == nil {
		return
	}
	bytes := 0
	for _, p := range c.stream.partial {
		bytes += p.size
	}
	c.endpoint.discard(bytes)
}
