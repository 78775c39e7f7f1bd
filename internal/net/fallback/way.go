// Package fallback moves a node's packets into a tunnel while its network blocks UDP, and back. It changes the way
// only on proof: some channel's servers answer better through the tunnel than over UDP, or none do any more.
package fallback

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"hash/maphash"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Server is an introducer, a keeper, or a tunnel that is named beside the introducers.
type Server struct {
	// Name is "host:port", or the tunnel's "wss://host".
	Name string
	// Addrs are where it answers probes. Doubted is true if Name may have others by now.
	Addrs   []netip.AddrPort
	Doubted bool
	// Key is a keeper's, or zero.
	Key wire.Key
	// Inquiry, unless nil, is a packet that a keeper's successor answers.
	Inquiry []byte
}

// Node is what a Way needs of its node. Send and Heard call none of it.
type Node interface {
	// Servers returns the node's, and what its channels need of them, unless it sleeps.
	Servers() (servers []Server, needs []Need, awake bool)
	// Troubled reports whether any of those needs is.
	Troubled() bool
	// SendUDP sends a packet past any tunnel.
	SendUDP(to netip.AddrPort, packet []byte)
	// Receive takes a packet from the tunnel.
	Receive(from netip.AddrPort, packet []byte)
	// Resolved takes the addresses that a tunnel has found for a server's name.
	Resolved(name string, addrs []netip.AddrPort)
	// Moved says that the node has another address: that of a new tunnel, or its own again.
	Moved(tunnelled bool)
	// Changed says that the status may have.
	Changed()
}

// Config adjusts a Way.
type Config struct {
	// Guess says to try port 443 of every server, and not only the tunnels that are named.
	Guess bool
	// Roots, unless nil, replaces the system's certificate authorities.
	Roots *x509.CertPool
	// Last is the Tunnel of the status with which the node's last run ended.
	Last string
	// NAT64, unless nil, returns the IPv6 address that stands for an IPv4 one, if the network needs that.
	NAT64 func(netip.AddrPort) (netip.AddrPort, bool)
}

// Status describes a Way.
type Status struct {
	// Tunnel is the one that is in use, or that will be tried at once on a wake. It is empty while packets go over UDP.
	Tunnel string
	// Err says why no tunnel opened, while no server answers. Blocked is true if nobody else does either.
	Err     error
	Blocked bool
}

// Way chooses how one node's packets travel.
type Way struct {
	node   Node
	config Config
	// The answers to short probes carry token, and those to the longest wideToken.
	token, wideToken token
	proxy            atomic.Pointer[url.URL]
	sessions         tls.ClientSessionCache
	workers          sync.WaitGroup
	// These tell Run that the way is in doubt, that it is to look again at once, that UDP serves, and that the node is sending.
	doubted, stirred, open, active signal
	hunts                          hunts

	mu      sync.Mutex // guards all below
	silence silence
	// current is the tunnel in use, or nil. Only Run changes it.
	current *stream
	// moved is true from the first tunnel of this run until UDP works.
	moved bool
	// last is the URL of the latest tunnel, until UDP works.
	last    string
	failure error
	// lastWasPoor is true if that tunnel has left a need unmet.
	lastWasPoor bool
	routes      routes
	activeAt    mono.Time
	// These are of the latest review: what orders its servers, the needs that it covers, and who has answered each kind of probe over UDP.
	seed        maphash.Seed
	needs       needs
	short, wide answers
}

// signal wakes one goroutine, however often it was raised meanwhile.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) clear() {
	select {
	case <-s:
	default:
	}
}

// New returns a Way that uses UDP until Run finds that shut.
func New(node Node, config Config) *Way {
	w := &Way{
		node: node, config: config, last: config.Last, sessions: tls.NewLRUClientSessionCache(maxServers),
		doubted: newSignal(), stirred: newSignal(), open: newSignal(), active: newSignal(),
		seed: maphash.MakeSeed(), short: answers{}, wide: answers{},
	}
	rand.Read(w.token[:])
	rand.Read(w.wideToken[:])
	return w
}

// Send is shown each packet that the node sends. It reports whether that is the tunnel's alone to carry, and whether it had room.
func (w *Way) Send(now mono.Time, to netip.AddrPort, packet []byte) (taken, sent bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.silence.sent(now, packet) || w.resumes() {
		w.doubted.raise()
	}
	if now >= w.activeAt {
		w.activeAt = now.Add(troubleEvery)
		w.active.raise()
	}
	if w.current == nil {
		return false, false
	}
	way := w.routes.to(now, to, packet)
	return way == byTunnel, way != byUDP && w.current.conn.Send(to, packet)
}

// resumes reports whether the node has no tunnel now, and probably needs one.
func (w *Way) resumes() bool { return w.current == nil && w.last != "" && w.failure == nil }

// Heard is shown each packet that comes over UDP.
func (w *Way) Heard(from netip.AddrPort, packet []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, short, wide := w.silence.sentAt, w.token.answeredBy(packet), w.wideToken.answeredBy(packet)
	if short {
		w.short.add(from)
	} else if wide {
		w.wide.add(from)
	}
	if short || wide {
		wide = w.needs.widen(w.short, w.wide) || wide
	}
	switch {
	case w.current == nil:
		if w.silence.heard(packet); wide && w.needs.met(w.wide) || w.failure != nil && !short && fromServer(packet) {
			w.open.raise()
		}
	case wide:
		if w.routes.note(now, from, byUDP, false); !w.needs.gainBy(w.current.answers, w.wide) {
			w.open.raise()
		}
	case !fromServer(packet) && !w.current.answers[from]: // for a server, only a probe shows that UDP passes both ways
		w.routes.heard(now, from, packet)
	}
}

// Doubt says that a server's name has no address, so that the node cannot even try it.
func (w *Way) Doubt() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silence.servers.count = doubtAfter
	w.doubted.raise()
}

// Stir says that the node has gone to sleep or woken, or is on another network.
func (w *Way) Stir() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silence.provenUntil, w.silence.busyUntil = 0, 0
	w.stirred.raise()
}

// Status returns the present state.
func (w *Way) Status() Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure != nil && w.current == nil {
		return Status{Err: w.failure, Blocked: !w.silence.broken}
	}
	return Status{Tunnel: w.last, Err: w.failure}
}
