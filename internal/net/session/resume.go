package session

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A caller that has a ticket sends a resuming hello. Like a TLS 1.3 ClientHello with both a pre-shared key and a key share,
// it lets the server choose. A server that can open the ticket ignores the Noise message, and derives the session's keys
// from the ticket's secret. One that cannot, as after a restart, does the full handshake. Either way it can read the early
// calls, and answers in one round trip. So a caller never has to guess from silence that its ticket is of no use, which
// would make an overloaded server's callers all switch to the costly handshake.
//
//	resuming hello   0x28 | Noise message of { caller's key[32] | early key[32] } | ticket | sealed under the early key { chunks | padding }
//	resumed reply    server's random[32] | confirmation[16]
//
// The early key is derived from the secret, and does not reveal it. The reply takes the place of the Noise message in a welcome.
// Its random makes each session's keys new, so a replayed hello gives an attacker nothing that it can read or continue.
// A caller shows each ticket in one dial, since an observer could otherwise tell that two wakes are one phone's.

const (
	// ticketAt and sealedCallsAt are offsets in a resuming hello.
	ticketAt      = helloOverhead + len(wire.Key{}) + len(secret{})
	sealedCallsAt = ticketAt + ticketSize
	// resumingOverhead is all of it but the chunks and the padding.
	resumingOverhead = sealedCallsAt + macSize

	// ticketCall is the number under which a server sends a ticket. No call has it.
	ticketCall = 0
	// ticketRoom is what a ticket takes of a welcome.
	ticketRoom = 4 + ticketSize
)

// ticketRequest follows the chunks of a hello. Its zero ends them, so a server that has no tickets takes it for padding.
var ticketRequest = []byte{0, 1}

// sessionKeys is the result of a handshake.
type sessionKeys struct {
	toServer, toCaller [32]byte
	// next goes with the ticket that the server issues in this session.
	next secret
}

func expand(key []byte, label string, context []byte, size int) []byte {
	derived, _ := hkdf.Expand(sha256.New, key, "skein/5 "+label+string(context), size) // it fails only for a far larger size
	return derived
}

// keysOfNoise takes the two ciphers with which a full handshake ends.
func keysOfNoise(toServer, toCaller *noise.CipherState) sessionKeys {
	keys := sessionKeys{toServer: toServer.UnsafeKey(), toCaller: toCaller.UnsafeKey()}
	keys.next = secret(expand(slices.Concat(keys.toServer[:], keys.toCaller[:]), "resumption secret", nil, len(secret{})))
	return keys
}

func (s secret) earlyKey() [32]byte { return [32]byte(expand(s[:], "early calls", nil, 32)) }

// resumedKeys derives a session's keys from both ends' randomness. The confirmation shows the caller that the server has the secret.
func (s secret) resumedKeys(hello, random []byte) (keys sessionKeys, confirmation []byte) {
	derived := expand(s[:], "resumed session", slices.Concat(hello[1:1+ephemeralSize], random), 3*32+macSize)
	return sessionKeys{[32]byte(derived), [32]byte(derived[32:]), secret(derived[64:])}, derived[96:]
}

// earlyNonce is the start of the hello's ephemeral key, which is new in each.
func earlyNonce(hello []byte) []byte { return hello[1 : 1+chacha20poly1305.NonceSize] }

// dialWithTicket is dial for a caller that has a ticket.
func (i identity) dialWithTicket(entropy io.Reader, server wire.Key, ticket heldTicket, calls []byte) (_ *noise.HandshakeState, hello []byte, ok bool) {
	earlyKey := ticket.secret.earlyKey()
	state, hello, ok := i.begin(kindResume, entropy, server, slices.Concat(i.key[:], earlyKey[:]))
	if !ok {
		return nil, nil, false
	}
	hello = append(hello, ticket.sealed...)
	return state, append(hello, newCipher(earlyKey).Seal(nil, earlyNonce(hello), calls, hello)...), true
}

// openEarlyCalls returns the chunks and the padding of a resuming hello.
func openEarlyCalls(earlyKey [32]byte, hello []byte) (calls []byte, ok bool) {
	calls, err := newCipher(earlyKey).Open(nil, earlyNonce(hello), hello[sealedCallsAt:], hello[:sealedCallsAt])
	return calls, err == nil
}

// resume answers a hello by its ticket, and reports whether it could.
func (g *greeting) resume(now mono.Time, tickets *TicketKeys, entropy io.Reader, hello []byte) bool {
	if tickets == nil || hello[0] != kindResume || len(hello) < resumingOverhead {
		return false
	}
	ticket, ok := tickets.open(now, entropy, hello[ticketAt:sealedCallsAt])
	if ok {
		g.requests, ok = openEarlyCalls(ticket.secret.earlyKey(), hello)
	}
	if !ok {
		return false
	}
	random := make([]byte, ephemeralSize, replySize)
	fill(entropy, random)
	keys, confirmation := ticket.secret.resumedKeys(hello, random)
	g.from, g.keys, g.reply, g.expiresAt = ticket.caller, keys, append(random, confirmation...), ticket.expiresAt
	return true
}

// readReply returns the session's keys, or false if the reply is not the server's.
func (d *dial) readReply(reply []byte) (_ sessionKeys, ok bool) {
	if d.hello[0] == kindResume {
		keys, confirmation := d.ticket.secret.resumedKeys(d.hello, reply[:ephemeralSize])
		if hmac.Equal(confirmation, reply[ephemeralSize:]) {
			return keys, true
		}
	}
	_, toServer, toCaller, err := d.state.ReadMessage(nil, reply)
	if err != nil {
		return sessionKeys{}, false
	}
	return keysOfNoise(toServer, toCaller), true
}
