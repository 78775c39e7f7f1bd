package gossip

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

const (
	// checkEvery is how soon a lost peer is replaced. go-waku looks only every 15 s.
	checkEvery = time.Second
	// dialPatience is how long one member is tried, so that the phones that start first are not favoured.
	dialPatience = 5 * time.Second
)

// identity derives a phone's key from its address, so that phones can dial each other with no discovery.
func identity(addr netip.AddrPort) (crypto.PrivKey, peer.AddrInfo, error) {
	ip := addr.Addr().As16()
	seed := binary.BigEndian.AppendUint16(ip[:], addr.Port())
	seed = append(seed, make([]byte, ed25519.SeedSize-len(seed))...)
	key, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed))
	if err != nil {
		return nil, peer.AddrInfo{}, err
	}
	id, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, peer.AddrInfo{}, err
	}
	tcp, err := manet.FromNetAddr(net.TCPAddrFromAddrPort(addr))
	return key, peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{tcp}}, err
}

// keepOnePeer stays connected to one of the candidates, and moves to the next when that one is lost.
func keepOnePeer(ctx context.Context, h host.Host, candidates []netip.AddrPort) {
	for i := 0; ctx.Err() == nil; i++ {
		_, other, err := identity(candidates[i%len(candidates)])
		if err != nil {
			return // not an IP address; Open has the same error for the phone's own
		}
		connect(ctx, h, other)
		for h.Network().Connectedness(other.ID) == network.Connected && pause(ctx) {
		}
	}
}

func connect(ctx context.Context, h host.Host, other peer.AddrInfo) {
	ctx, cancel := context.WithTimeout(network.WithForceDirectDial(ctx, "no back-off"), dialPatience)
	defer cancel()
	for h.Connect(ctx, other) != nil && pause(ctx) {
	}
}

// pause waits for the next check, and reports whether to go on.
func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(checkEvery):
		return true
	}
}
