package consent

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

const (
	// Consent is asked for again after renewAfter, and lapses after life, which is longer than any link stays silent.
	renewAfter, life = time.Minute, 3 * time.Minute
	// dialLife is how long a full Gate keeps an address that has not consented.
	dialLife = 5 * time.Second
	// maxRemotes bounds the addresses of one member.
	maxRemotes = 2048
	// headers is about what IP, UDP and an envelope add to a packet, in bytes.
	headers = 64
)

// unasked is the bytes that a member may send to all addresses that have not consented: about 60 hellos a second.
var unasked = flow.Limit{Rate: 16 << 10, Burst: 96 << 10}

// Gate decides what passes between one member of a tunnel and the network. It is not safe for concurrent use.
type Gate struct {
	nonces  *rand.ChaCha8
	remotes map[netip.AddrPort]*remote
	unasked flow.Bucket
	buffer  []byte
}

// remote is an address that the member has sent to.
type remote struct {
	// nonce is the gate's question, and owed the remote's own until that is answered. Only another tunnel asks.
	nonce, owed         uint64
	sentAt, consentedAt mono.Time
}

// NewGate returns a gate that draws its nonces from a secret seed.
func NewGate(seed [32]byte) *Gate {
	return &Gate{nonces: rand.NewChaCha8(seed), remotes: map[netip.AddrPort]*remote{}}
}

// Out returns the datagram for a member's packet, or nil if it must be dropped. It is valid until the next call.
func (g *Gate) Out(now mono.Time, to netip.AddrPort, packet []byte) []byte {
	r := g.remotes[to]
	if (r == nil || now.Sub(r.consentedAt) > life) && !g.unasked.Take(now, unasked, headers+len(packet)) {
		return nil
	}
	if r == nil {
		if !g.makeRoom(now) {
			return nil
		}
		r = &remote{nonce: max(1, g.nonces.Uint64()), consentedAt: mono.LongAgo}
		g.remotes[to] = r
	}
	e := envelope{answer: r.owed}
	if r.sentAt, r.owed = now, 0; now.Sub(r.consentedAt) > renewAfter {
		e.ask = r.nonce
	}
	if e == (envelope{}) {
		return packet
	}
	g.buffer = e.wrap(g.buffer, packet)
	return g.buffer
}

func (g *Gate) makeRoom(now mono.Time) bool {
	if len(g.remotes) >= maxRemotes {
		maps.DeleteFunc(g.remotes, func(_ netip.AddrPort, r *remote) bool {
			return now.Sub(r.consentedAt) > life && now.Sub(r.sentAt) > dialLife
		})
	}
	return len(g.remotes) < maxRemotes
}

// In returns the packet in a datagram, which it may overwrite, or nil if the member must not see it. What another
// protocol answers may quote the nonce, so only a hello passes without consent: its sender is opening its own NAT.
func (g *Gate) In(now mono.Time, from netip.AddrPort, datagram []byte) []byte {
	r := g.remotes[from]
	if r == nil || len(datagram) == 0 {
		return nil
	}
	e, packet := unwrap(datagram)
	if e.answer == r.nonce {
		r.consentedAt = now
	}
	switch {
	case e.ask == r.nonce: // from an echo server, which would also return the answer to it
		return nil
	case e.ask != 0:
		r.owed = e.ask
	case r.consentedAt == mono.LongAgo && link.Kind(packet[0]) != link.KindHello:
		return nil
	}
	return packet
}
