package websock

import (
	"net/netip"
	"testing"
)

func FuzzMessagesOfPackets(f *testing.F) {
	f.Add([]byte{4, 1, 2, 3, 4, 0, 80, 1, 'x', 4, 1, 2, 3, 4, 0, 80, 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		left := len(message)
		_ = eachPacket(message, func(_ netip.AddrPort, packet []byte) {
			if left -= 1 + len(packet); len(packet) > MaxPacket || left < 0 {
				t.Fatalf("a packet of %d bytes, from a message of %d", len(packet), len(message))
			}
		})
	})
}
