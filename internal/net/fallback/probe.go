package fallback

import (
	"bytes"
	"net/netip"

	"kestrel.example/skein/internal/format/wire"
)

// A probe asks an introducer or a keeper whether packets reach it. A keeper answers only those who know its key.
//
//	probe    0x71 | token[8] | the first 8 bytes of the keeper's key, or zeros
//	answer   0x72 | token[8]
const (
	kindProbe, kindAnswer = 0x71, 0x72
	tokenEnd, keyPart     = 1 + len(token{}), 8
)

type token [8]byte

// Answer returns what the server with that key answers to a packet, or nil if that is no probe for it.
func Answer(packet []byte, key wire.Key) []byte {
	if len(packet) < tokenEnd || packet[0] != kindProbe || !bytes.HasPrefix(packet[tokenEnd:], key[:keyPart]) {
		return nil
	}
	return append([]byte{kindAnswer}, packet[1:tokenEnd]...)
}

func (t token) answeredBy(packet []byte) bool {
	return len(packet) >= tokenEnd && packet[0] == kindAnswer && token(packet[1:]) == t
}

// probe asks each of the servers.
func (t token) probe(servers []Server, send func(netip.AddrPort, []byte)) {
	for _, s := range servers {
		for _, addr := range s.Addrs {
			send(addr, append(append([]byte{kindProbe}, t[:]...), s.Key[:keyPart]...))
		}
	}
}
