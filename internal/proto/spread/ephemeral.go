package spread

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// remembered is how many ephemeral messages are known again: over ten seconds' worth at ephemeralLimit.
	remembered = 512
	// ephemeralFanOut is how many neighbours each is passed to. Four reach about 96% of members at 15% loss.
	ephemeralFanOut = 4
	// ephemeralCost is what a message costs beyond its payload, so that the limit bounds signature checks too.
	ephemeralCost = 256
)

// ephemeralLimit is the bytes a second of ephemeral messages that a member takes in one channel.
// A single link gets half.
var ephemeralLimit = flow.Limit{Rate: 12_000, Burst: 24_000}

// Ephemerals floods messages that are not stored, ordered or repaired. The zero value is ready.
type Ephemerals struct {
	seen   []uint64
	oldest int
	quota  flow.Bucket
	quotas neighbour.Table[flow.Bucket]
}

// Send signs and sends payload. It reports false if the channel's ephemeral traffic is at its limit.
func (e *Ephemerals) Send(links *neighbour.Set, key ed25519.PrivateKey, payload []byte) bool {
	if !e.quota.Take(links.Now, ephemeralLimit, ephemeralCost+len(payload)) {
		return false
	}
	m := frame.Ephemeral{Author: wire.KeyOf(key), Nonce: links.Rand.Uint64(), Payload: payload}
	m.Signature = wire.Signature(ed25519.Sign(key, m.AppendSigned(links.Scratch(), links.Channel)))
	e.relay(links, &m, nil, 2*ephemeralFanOut)
	return true
}

// Receive passes on a neighbour's message, and reports whether it is new and rightly signed.
func (e *Ephemerals) Receive(links *neighbour.Set, from *neighbour.Link, m *frame.Ephemeral) bool {
	if slices.Contains(e.seen, label(m)) {
		return false
	}
	cost := ephemeralCost + len(m.Payload)
	if !e.quotas.At(from).Take(links.Now, ephemeralLimit, 2*cost) || !e.quota.Take(links.Now, ephemeralLimit, cost) {
		links.Counters.OverQuota++
		return false
	}
	if !links.Codec.VerifySignature(m.Author, m.AppendSigned(links.Scratch(), links.Channel), m.Signature) {
		links.Counters.Rejected++
		return false
	}
	fanOut := ephemeralFanOut
	if m.Hop = m.Hop.Next(); m.Hop == frame.FarHop {
		fanOut = 0
	}
	e.relay(links, m, from, fanOut)
	return true
}

func (e *Ephemerals) relay(links *neighbour.Set, m *frame.Ephemeral, from *neighbour.Link, fanOut int) {
	if len(e.seen) < remembered {
		e.seen = append(e.seen, label(m))
	} else {
		e.seen[e.oldest], e.oldest = label(m), (e.oldest+1)%remembered
	}
	var told neighbour.Mask
	if from != nil {
		told = from.Mask()
	}
	encoded := m.Append(links.Scratch())
	for range fanOut {
		link := links.Any(^told)
		if link == nil {
			return
		}
		told |= link.Mask()
		link.Put(encoded)
	}
}

func label(m *frame.Ephemeral) uint64 { return m.Nonce ^ binary.BigEndian.Uint64(m.Author[:]) }
