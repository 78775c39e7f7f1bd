package replica

import (
	"net/netip"
	"testing"
	"time"
)

// That is so in a list with IPv4 and IPv6 addresses, or behind source NAT.
func TestKeepersAgreeThatCallFromAddressesThatAreNotListed(t *testing.T) {
	w, a, b, c := trio(t)
	for _, k := range w.keepers {
		k.source = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), k.Addr.Port())
		k.start()
	}
	w.run(2 * time.Second)
	wantAgreed(t, a, b, c)
}
