package session

import (
	"crypto/cipher"
	"encoding/binary"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A resumption ticket is a server's note to itself, which the caller stores and shows in its next hello. It says who the
// caller is and which secret the two share, so the server needs neither public-key arithmetic nor a table of callers.
// TLS 1.3 uses tickets in the same way (RFC 8446, section 4.6.1).
//
//	ticket   nonce[12] | sealed under a ticket key { caller's key[32] | secret[32] | expiry in seconds[4] }

const (
	ticketSize = chacha20poly1305.NonceSize + len(wire.Key{}) + len(secret{}) + 4 + macSize
	// ticketLife is for how long after a full handshake a caller can resume. The tickets that it gets by resuming inherit
	// that expiry, so a stolen secret or ticket key stops being useful. The server also changes its ticket key this often.
	ticketLife = 12 * time.Hour
)

// secret is the pre-shared key that goes with one ticket.
type secret [32]byte

// ticketContent is what a server reads in a ticket.
type ticketContent struct {
	caller    wire.Key
	secret    secret
	expiresAt mono.Time
}

// TicketKeys holds the keys with which a server seals its tickets. They exist only in memory, so a stolen folder opens
// no recorded session, and after a restart each caller makes one full handshake. All the endpoints of one server share
// one TicketKeys, and must share one clock. The zero value is ready for use.
type TicketKeys struct{ ring atomic.Pointer[keyRing] }

// keyRing never changes. Its previous key, which may be nil, opens the tickets from before the last rotation.
type keyRing struct {
	current, previous cipher.AEAD
	rotateAt          mono.Time
}

// rotate replaces the current key if it is due, and forgets the one before it.
func (k *TicketKeys) rotate(now mono.Time, entropy io.Reader) *keyRing {
	old := k.ring.Load()
	if old != nil && now < old.rotateAt {
		return old
	}
	var key [32]byte
	fill(entropy, key[:])
	next := &keyRing{current: newCipher(key), rotateAt: now.Add(ticketLife)}
	if old != nil && now < old.rotateAt.Add(ticketLife) {
		next.previous = old.current
	}
	k.ring.CompareAndSwap(old, next) // if another endpoint was first, its key serves
	return k.ring.Load()
}

func (k *TicketKeys) seal(now mono.Time, entropy io.Reader, content ticketContent) []byte {
	ticket := make([]byte, chacha20poly1305.NonceSize, ticketSize)
	fill(entropy, ticket)
	plain := append(append(ticket[len(ticket):], content.caller[:]...), content.secret[:]...)
	plain = binary.BigEndian.AppendUint32(plain, uint32(content.expiresAt.Sub(0)/time.Second))
	return k.rotate(now, entropy).current.Seal(ticket, ticket, plain, nil)
}

// open returns false for a ticket that is forged, has expired, or is from an earlier run of the server.
func (k *TicketKeys) open(now mono.Time, entropy io.Reader, ticket []byte) (content ticketContent, ok bool) {
	ring := k.rotate(now, entropy)
	nonce, sealed := ticket[:chacha20poly1305.NonceSize], ticket[chacha20poly1305.NonceSize:]
	plain, err := ring.current.Open(nil, nonce, sealed, nil)
	if err != nil && ring.previous != nil {
		plain, err = ring.previous.Open(nil, nonce, sealed, nil)
	}
	if err != nil {
		return content, false
	}
	plain = plain[copy(content.caller[:], plain):]
	plain = plain[copy(content.secret[:], plain):]
	content.expiresAt = mono.Time(0).Add(time.Duration(binary.BigEndian.Uint32(plain)) * time.Second)
	return content, now < content.expiresAt
}

func newCipher(key [32]byte) cipher.AEAD {
	aead, _ := chacha20poly1305.New(key[:]) // it fails only for a key of another size
	return aead
}

// fill draws random bytes. Going on without them would make keys that others can guess.
func fill(entropy io.Reader, b []byte) {
	if _, err := io.ReadFull(entropy, b); err != nil {
		panic(err)
	}
}
