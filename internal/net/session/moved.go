package session

import (
	"net/netip"
	"slices"
)

// sayMoved answers the hello of a session in use that comes from another address, as when a NAT has given its caller another port. The session
// stays, since the hello may be a replay. The answer is a welcome that nobody can open, which is all that forgotten.go needs.
func (g *guest) sayMoved(to netip.AddrPort) {
	g.endpoint.config.Send(to, slices.Concat([]byte{kindWelcome}, g.hello.session[:], make([]byte, replySize+counterSize)))
}
