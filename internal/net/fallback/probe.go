package fallback

import (
	"bytes"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A probe asks an introducer or a keeper whether packets reach it. A keeper answers only those who know its key.
//
//	probe    0x71 | token[8] | the first 8 bytes of the keeper's key, or zeros | any padding
//	answer   0x72 | token[8] | as much padding
const (
	kindProbe, kindAnswer = 0x71, 0x72
	tokenEnd, keyPart     = 1 + len(token{}), 8
	// wideProbe is as long as the packets that carry a long message, which some paths drop while they pass short ones.
	wideProbe = 1096
)

type token [8]byte

// Answer returns what the server with that key answers to a packet, or nil if that is no probe for it.
func Answer(packet []byte, key wire.Key) []byte {
	if len(packet) < tokenEnd || packet[0] != kindProbe || !bytes.HasPrefix(packet[tokenEnd:], key[:keyPart]) {
		return nil
	}
	return slices.Concat([]byte{kindAnswer}, packet[1:tokenEnd], make([]byte, len(packet)-tokenEnd-keyPart))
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

// probeUDP sends each of the servers a short and a long probe, unless it has answered that kind.
func (w *Way) probeUDP(servers []Server) {
	w.token.probe(servers, func(to netip.AddrPort, probe []byte) {
		if w.holds(func() bool { return !w.short[to] }) {
			w.node.SendUDP(to, probe)
		}
	})
	w.wideToken.probe(servers, func(to netip.AddrPort, probe []byte) {
		if w.holds(func() bool { return !w.wide[to] }) {
			w.node.SendUDP(to, append(probe, make([]byte, wideProbe-len(probe))...))
		}
	})
}
