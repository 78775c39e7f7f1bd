// Package session carries calls from one node to another, outside any channel: a request, and later its answer.
//
// The answer may also be a stream of bytes: see read.go.
//
// A caller needs only the server's key and address. One handshake proves both keys, and its first packet already holds
// the calls that change nothing. A call is repeated until it is answered, over any number of handshakes, so a server
// may get it more than once.
//
//	hello    0x21 | Noise message of { caller's key[32] | chunks | padding }
//	padding  0 | 1, if the caller wants a resumption ticket | zeros
//	welcome  0x22 | session[8] | Noise message[48] | counter[4] | sealed content
//	data     0x23 to the server, or 0x24 | session[8] | counter[4] | sealed content, or none for a goodbye
//	content  highest counter had | packets had | seconds between pings[1] | round trip in ms
//	         | first segment lacking | length, a bit for each from there
//	         | if any: segment*3, + 1 if a parity follows | chunks
//	         | or: first segment*3 + 2 | mask | XOR of those segments' length[2], chunks
//	chunk    call*2 | length, message;  or  call*2 + 1 | whole length | offset | length, part
//
// The handshake is Noise IK, between the nodes' keys as RFC 7748 maps them. A hello can be replayed, so it gets one packet
// that is no longer. A caller that has been to the server before spares it the handshake's arithmetic: see resume.go.
// A server that is behind has callers wait their turn: see admission.go and knock.go.
package session

import (
	"crypto/ed25519"
	"io"
	"net/netip"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/base/ranked"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/transfer"
)

// MaxMessage is the longest request or answer, in bytes.
const MaxMessage = 1 << 20

// The first bytes of packets.
const (
	kindHello = 0x21 + iota
	kindWelcome
	kindToServer
	kindToCaller

	kindResume, kindRequest, kindCell = 0x28, 0x29, 0x2a
	kindKnock, kindBusy               = 0x2b, 0x2c
)

// id names a session at both ends. It is the start of the caller's ephemeral key, and follows the kind in every packet.
type id [8]byte

const idEnd = 1 + len(id{})

// Owns reports whether a packet is for Endpoint.Receive.
func Owns(packet []byte) bool {
	return len(packet) > idEnd && (packet[0] >= kindHello && packet[0] <= kindToCaller || packet[0] >= kindResume && packet[0] <= kindBusy)
}

// IsHello reports whether a packet begins a session.
func IsHello(packet []byte) bool {
	return Owns(packet) && (packet[0] == kindHello || packet[0] == kindResume || packet[0] == kindKnock)
}

// IsResumingHello reports whether a packet is a hello with a ticket.
func IsResumingHello(packet []byte) bool {
	return Owns(packet) && (packet[0] == kindResume || packet[0] == kindKnock && len(packet) > knockOverhead && packet[len(packet)-knockOverhead] == kindResume)
}

// ForServer reports whether a packet is a caller's, to a server.
func ForServer(packet []byte) bool {
	return IsHello(packet) || Owns(packet) && (packet[0] == kindToServer || packet[0] == kindRequest)
}

// Server is whom a call is for.
type Server struct {
	Key  wire.Key
	Addr netip.AddrPort
}

// Config is all that an Endpoint takes from its node.
type Config struct {
	Key     ed25519.PrivateKey
	Suite   link.Suite
	Entropy io.Reader
	// Jobs takes a server's handshakes.
	Jobs *offload.Queue
	// Send sends a packet, which is valid only during the call.
	Send func(to netip.AddrPort, packet []byte)
	// Silent, unless nil, is told of each hello that is sent to a failing server. It must not call the endpoint.
	Silent func(Server)
	// OnTickets, unless nil, is called when the endpoint gets a resumption ticket, or shows one. It must not call the endpoint.
	OnTickets func(shown bool)
	// Lag, unless nil, returns how late the node reads its packets. So long a silence is not the server's.
	Lag func() time.Duration
	// Back, unless nil, takes the arguments of [Request.Back]. It must not run the function before it returns.
	Back func(Effort, func(now mono.Time))
	// Shares, if over 1, is the number of endpoints among which one server divides its callers. Each takes that share of the server's limits.
	Shares int
	// Room, unless nil, returns how many more bytes the sinks of the node's reads can take. Each Flush asks it while a session has reads.
	Room func() int
}

// Endpoint is a node's end of all its sessions. Its owner calls Flush after each input.
type Endpoint struct {
	config Config
	self   identity
	// Handler, unless nil, makes the node a server. It takes each request, and may keep its body.
	Handler func(now mono.Time, r Request)
	// Tickets, unless nil, has the server issue resumption tickets, and honour them.
	Tickets *TicketKeys

	inviting
	transfers
	admission admission

	callers   map[Server]*caller
	dialled   map[id]*caller
	guests    map[id]*guest
	greetings map[id]*greeting
	// line has the greetings in the order in which they came, and some that have ended.
	line []*greeting
	// unproved has the guests that have sent only hellos, oldest first, and some that have since sent more or ended.
	unproved []*guest
	load     Load
	// tickets holds the one that the node may show each server next.
	tickets map[wire.Key]heldTicket
	// held counts the bytes in the buffers of all guests.
	held int
	// unsent is the part of those that waits to be sent. The rest has been received.
	unsent int
	// trip is the round trip that a caller last had, which is the best guess for a new one.
	trip time.Duration
	// heardAt is when a server last sent it a packet, and helloMadeAt when a caller last began a handshake.
	heardAt, helloMadeAt mono.Time
	// busyUntil is until when it takes its servers for busy.
	busyUntil mono.Time
	// stall is what SetStall was last told.
	stall time.Duration
	// discarded is what OnDiscard was given, or nil.
	discarded func(bytes int)

	timers  ranked.Queue[*timer]
	serial  uint64
	touched []*timer
	packet  []byte
	nonce   [chacha20poly1305.NonceSize]byte
}

// timer is a caller or a guest, as its endpoint schedules it.
type timer struct {
	ranked.Place
	// step sends what is due, and returns when more will be.
	step    func(now mono.Time) mono.Time
	due     mono.Time
	serial  uint64
	touched bool
}

func (t *timer) Before(other *timer) bool {
	return t.due < other.due || t.due == other.due && t.serial < other.serial
}

// New returns an endpoint with no sessions.
func New(config Config) *Endpoint {
	config.Shares = max(config.Shares, 1)
	return &Endpoint{
		config: config, self: identify(config.Suite, config.Key), tickets: map[wire.Key]heldTicket{},
		transfers: transfers{reader: transfer.NewReader(config.Room)},
		callers:   map[Server]*caller{}, dialled: map[id]*caller{}, guests: map[id]*guest{}, greetings: map[id]*greeting{},
	}
}

func (e *Endpoint) lag() time.Duration {
	if e.config.Lag == nil {
		return 0
	}
	return e.config.Lag()
}

func (e *Endpoint) newTimer(step func(mono.Time) mono.Time) timer {
	e.serial++
	return timer{step: step, due: mono.Never, serial: e.serial}
}

// touch has t stepped by the next Flush.
func (e *Endpoint) touch(t *timer) {
	if !t.touched {
		t.touched, e.touched = true, append(e.touched, t)
	}
}

func (e *Endpoint) plan(t *timer, due mono.Time) {
	if t.due = due; due == mono.Never {
		e.timers.Remove(t)
	} else {
		e.timers.Set(t)
	}
}

// Receive handles a packet that the endpoint Owns, and may overwrite it.
func (e *Endpoint) Receive(now mono.Time, from netip.AddrPort, packet []byte) {
	e.admission.packets++
	session := id(packet[1:])
	if e.dialled[session] != nil {
		e.heardAt = now
	}
	switch packet[0] {
	case kindHello, kindResume:
		if e.Handler != nil && e.expects(now, from) {
			e.receiveHello(now, from, packet, nil)
		}
	case kindKnock:
		if e.Handler != nil && e.expects(now, from) {
			e.receiveKnock(now, from, packet)
		}
	case kindBusy:
		if c := e.dialled[session]; c != nil {
			c.receiveBusy(now, packet)
		}
	case kindToServer:
		if g := e.guests[session]; g != nil && g.addr == from {
			g.receive(now, packet)
		}
	case kindRequest:
		if g := e.guests[session]; g != nil && g.addr == from {
			g.receiveRequest(now, packet)
		}
	case kindCell:
		if c := e.dialled[session]; c != nil {
			c.receiveCell(now, packet)
		} else {
			e.discardPacket(packet)
		}
	default:
		if c := e.dialled[session]; c != nil {
			c.receive(now, packet)
		} else {
			e.discardPacket(packet)
		}
	}
}

// Silence returns for how long no server has sent a packet, less what the node's own lag or its tunnel can explain.
// It is 0 while the servers count as busy.
func (e *Endpoint) Silence(now mono.Time) time.Duration {
	if now < e.busyUntil {
		return 0
	}
	return max(0, now.Sub(e.heardAt)-lagSlack*e.lag()-2*e.stall)
}

// Deadline returns when Flush is next due, if no input comes first.
func (e *Endpoint) Deadline() mono.Time {
	due := min(e.reader.Deadline(), e.server.Deadline())
	if len(e.timers) > 0 {
		due = min(due, e.timers[0].due)
	}
	return due
}

// Flush sends all that is due.
func (e *Endpoint) Flush(now mono.Time) {
	if e.Tickets != nil { // so that an old key is forgotten though no hello comes
		e.Tickets.rotate(now, e.config.Entropy)
	}
	for again := true; again; again = len(e.touched) > 0 { // a sink or a source may touch a session
		e.stepSessions(now) // calls go before streams
		e.flushTransfers(now)
	}
}

func (e *Endpoint) stepSessions(now mono.Time) {
	for len(e.timers) > 0 && e.timers[0].due <= now {
		t := e.timers[0]
		e.plan(t, mono.Never)
		e.touch(t)
	}
	for _, t := range e.touched {
		t.touched = false
		e.plan(t, t.step(now))
	}
	clear(e.touched)
	e.touched = e.touched[:0]
}
