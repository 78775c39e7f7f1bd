// Package consent keeps a tunnel from being an open relay. Until an address has shown that a Skein node there wants a
// member's packets, it gets only a trickle of them, as bytes that the member cannot choose. The question and its answer
// travel around ordinary packets, so they cost no round trip, and a node still answers no stranger.
//
//	envelope   0x70 | ask[8] | answer[8] | packet, XORed with the ChaCha20 stream of ask unless that is zero
package consent

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
)

const (
	kindEnvelope = 0x70
	// Overhead is the bytes that an envelope adds to a packet.
	Overhead = 1 + 8 + 8
)

// envelope holds the sender's nonce, if it wants that back, and the receiver's, if it had asked.
type envelope struct{ ask, answer uint64 }

// wrap writes over buffer an envelope with packet in it.
func (e envelope) wrap(buffer, packet []byte) []byte {
	b := binary.BigEndian.AppendUint64(append(buffer[:0], kindEnvelope), e.ask)
	b = append(binary.BigEndian.AppendUint64(b, e.answer), packet...)
	e.mask(b[Overhead:])
	return b
}

// unwrap opens a datagram in place. For a bare packet the envelope is zero.
func unwrap(datagram []byte) (envelope, []byte) {
	if len(datagram) <= Overhead || datagram[0] != kindEnvelope {
		return envelope{}, datagram
	}
	e := envelope{binary.BigEndian.Uint64(datagram[1:]), binary.BigEndian.Uint64(datagram[1+8:])}
	e.mask(datagram[Overhead:])
	return e, datagram[Overhead:]
}

// mask hides nothing from the receiver. Like a WebSocket's, it keeps the author of a packet from speaking another protocol.
func (e envelope) mask(packet []byte) {
	if e.ask == 0 {
		return
	}
	var key [chacha20.KeySize]byte
	binary.BigEndian.PutUint64(key[:], e.ask)
	stream, _ := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize)) // both sizes are right
	stream.XORKeyStream(packet, packet)
}
