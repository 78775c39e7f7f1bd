package broadcast

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

const (
	// remembered is how many ephemeral messages are known again: over ten seconds' worth at ephemeralLimit.
	remembered = 512
	// ephemeralFanOut is how many neighbours each is passed to. Four reach about 96% of members at 15% loss.
	ephemeralFanOut = 4
	// ephemeralCost is what a message costs beyond its payload, so that the limit bounds signature checks too.
	ephemeralCost = 256
)

// ephemerals is the state of the messages that are not stored, ordered or repaired.
type ephemerals struct {
	seen   []uint64 // a ring
	oldest int
	quota  flow.Bucket
	quotas mesh.Table[flow.Bucket]
}

// SendEphemeral signs and floods payload, and returns the message. It returns nil if the channel's ephemeral traffic is at its limit.
func (s *Spreader) SendEphemeral(now mono.Time, payload []byte) *frame.Ephemeral {
	if !s.ephemerals.quota.Take(now, ephemeralLimit, ephemeralCost+len(payload)) {
		return nil
	}
	m := frame.Ephemeral{Author: wire.KeyOf(s.node.Key), Nonce: s.node.Rand.Uint64(), Payload: payload}
	m.Signature = wire.Sign(s.node.Key, m.AppendSigned(s.node.buffer(), s.channel))
	s.floodEphemeral(now, &m, nil, 2*ephemeralFanOut)
	return &m
}

// Ephemeral passes on a message, and reports whether it is new and rightly signed. From is nil unless it has come on a link.
func (s *Spreader) Ephemeral(now mono.Time, from *mesh.Peer, m *frame.Ephemeral) bool {
	e := &s.ephemerals
	if slices.Contains(e.seen, label(m)) {
		return false
	}
	cost := ephemeralCost + len(m.Payload)
	if from != nil && !e.quotas.At(from).Take(now, ephemeralLimit, 2*cost) || !e.quota.Take(now, ephemeralLimit, cost) {
		s.Counters.OverQuota++
		return false
	}
	if !s.node.Codec.VerifySignature(m.Author, m.AppendSigned(s.node.buffer(), s.channel), m.Signature) {
		s.Counters.Rejected++
		return false
	}
	fanOut := ephemeralFanOut
	if m.Hop = m.Hop.Next(); m.Hop == frame.FarHop {
		fanOut = 0
	}
	s.floodEphemeral(now, m, from, fanOut)
	return true
}

func (s *Spreader) floodEphemeral(now mono.Time, m *frame.Ephemeral, from *mesh.Peer, fanOut int) {
	if e := &s.ephemerals; len(e.seen) < remembered {
		e.seen = append(e.seen, label(m))
	} else {
		e.seen[e.oldest], e.oldest = label(m), (e.oldest+1)%remembered
	}
	encoded := m.Append(s.node.buffer())
	for peer := range s.shuffled() {
		if fanOut == 0 {
			return
		}
		if peer != from {
			s.out.Send(now, peer, pace.Terms{Class: pace.Relay, Life: fresh}, encoded)
			fanOut--
		}
	}
}

func label(m *frame.Ephemeral) uint64 { return m.Nonce ^ binary.BigEndian.Uint64(m.Author[:]) }
