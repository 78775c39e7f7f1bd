package consent

import (
	"net/netip"
	"slices"
)

// maxAsked bounds the questions that a Host remembers. A tunnel asks again with each packet.
const maxAsked = 1024

// Host is the part that every node plays: it consents by answering. The zero value is ready for use.
type Host struct {
	asked  map[netip.AddrPort]uint64
	buffer []byte
}

// In returns the packet in a datagram, which it may overwrite.
func (h *Host) In(from netip.AddrPort, datagram []byte) []byte {
	e, packet := unwrap(datagram)
	if e.ask != 0 {
		if h.asked == nil || len(h.asked) >= maxAsked {
			h.asked = map[netip.AddrPort]uint64{}
		}
		h.asked[from] = e.ask
	}
	return packet
}

// Peek is In without its effects: it changes neither the datagram nor any Host.
func Peek(datagram []byte) []byte {
	if len(datagram) > 0 && datagram[0] == kindEnvelope {
		_, datagram = unwrap(slices.Clone(datagram))
	}
	return datagram
}

// Out returns the datagram for a packet. It is valid until the next call.
func (h *Host) Out(to netip.AddrPort, packet []byte) []byte {
	nonce, asked := h.asked[to]
	if !asked {
		return packet
	}
	delete(h.asked, to)
	h.buffer = envelope{answer: nonce}.wrap(h.buffer, packet)
	return h.buffer
}
