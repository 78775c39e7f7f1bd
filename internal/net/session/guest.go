package session

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// guestIdle is the silence after which a server forgets a session. Its caller has done so first.
	guestIdle = callerIdle + 5*time.Second
	// maxGuests bounds a server's sessions, and maxGreetings the handshakes that wait for a core. Further hellos get no answer.
	maxGuests, maxGreetings = 1 << 18, 2048
	// Nor do they while a handshake has waited for longestQueue. A caller makes its hello anew after helloLife, so with a longer
	// queue all the work would be for nothing.
	longestQueue = helloLife / 10
	// A session ends if its buffers hold more than maxHeld bytes, or more than fairHeld while all together hold maxHeldByAll.
	// Its caller then begins another.
	maxHeld, fairHeld, maxHeldByAll = 8 * MaxMessage, 64 << 10, 512 << 20
)

// guest is a server's end of one session.
type guest struct {
	timer
	*stream
	hello fingerprint
	key   wire.Key
	// counted is its part of the endpoint's held bytes, and countedUnsent its part of the unsent ones.
	counted, countedUnsent int
	// unproved is true until a packet has shown that the caller gets what is sent to its address. Meanwhile hellos counts those that wait for an answer.
	unproved bool
	hellos   int
	ended    bool
}

// Request is one call, as its server sees it.
type Request struct {
	Body []byte
	// Early is true if it came in a first packet. It may then be a replay, and must change nothing.
	Early bool

	guest  *guest
	number uint64
}

// From returns the caller's key, which the handshake has proved.
func (r Request) From() wire.Key { return r.guest.key }

// Open reports whether an answer could still reach the caller.
func (r Request) Open() bool { return !r.guest.ended }

// Answer sends the answer with the next Flush. It must be at most MaxMessage long, and must not change afterwards.
func (r Request) Answer(answer []byte) {
	if g := r.guest; !g.ended {
		g.enqueue(r.number, answer)
		g.endpoint.touch(&g.timer)
	}
}

// Guests returns how many sessions the server has.
func (e *Endpoint) Guests() int { return len(e.guests) }

// Load is what callers have asked of a server.
type Load struct {
	Sessions int `json:"sessions"`
	// Handshakes counts those since the start, and TurnedAway the hellos for which it had no time or room.
	Handshakes uint64 `json:"handshakes"`
	TurnedAway uint64 `json:"turned_away"`
}

// Load returns a snapshot.
func (e *Endpoint) Load() Load { return Load{e.Guests(), e.handshakes, e.turnedAway} }

func (e *Endpoint) overloaded(now mono.Time) bool {
	for len(e.line) > 0 && e.greetings[e.line[0].session] != e.line[0] {
		e.line[0], e.line = nil, e.line[1:]
	}
	return len(e.guests) >= maxGuests || len(e.line) >= maxGreetings || len(e.line) > 0 && now.Sub(e.line[0].cameAt) > longestQueue
}

func (e *Endpoint) receiveHello(now mono.Time, from netip.AddrPort, packet []byte) {
	mark := fingerprintOf(packet)
	switch g, pending := e.guests[mark.session], e.greetings[mark.session]; {
	case g != nil:
		if g.hello == mark && g.addr == from && g.unproved {
			g.hellos++
			e.touch(&g.timer)
		}
	case pending != nil:
		if pending.fingerprint == mark {
			pending.copies = 1
		}
	default:
		e.takeHello(now, from, mark, packet)
	}
}

func (e *Endpoint) takeHello(now mono.Time, from netip.AddrPort, mark fingerprint, packet []byte) {
	overloaded := e.overloaded(now)
	first := len(e.line) > 0 && len(e.guests) < maxGuests && e.jumpsLine(now, from)
	if overloaded && !first {
		e.turnedAway++
		return
	}
	hello, packet, seed := &greeting{fingerprint: mark, cameAt: now}, slices.Clone(packet), make([]byte, 32)
	if _, err := io.ReadFull(e.config.Entropy, seed); err != nil {
		return
	}
	job := offload.Job{
		Run:  func() { hello.answer(e.self, bytes.NewReader(seed), packet) },
		Done: func(now mono.Time) { e.admit(now, from, hello) },
	}
	if first {
		job.Run()
		job.Done(now)
		return
	}
	e.greetings[mark.session], e.line = hello, append(e.line, hello)
	e.config.Jobs.Start(job)
}

// jumpsLine reports whether a hello is answered before those that wait, since it comes from a server that this one calls.
// Keepers that do not hear each other push nothing, and soon keep nothing.
func (e *Endpoint) jumpsLine(now mono.Time, from netip.AddrPort) (jumps bool) {
	for server, c := range e.callers {
		if server.Addr == from && now >= c.jumpAt {
			c.jumpAt, jumps = now.Add(rarestBetweenServers), true
		}
	}
	return jumps
}

func (e *Endpoint) admit(now mono.Time, from netip.AddrPort, hello *greeting) {
	if delete(e.greetings, hello.session); hello.reply == nil {
		return
	}
	e.handshakes++
	g := &guest{hello: hello.fingerprint, key: hello.from}
	g.stream = e.newStream(now, from, slices.Concat([]byte{kindWelcome}, hello.session[:], hello.reply), hello.out, hello.in, serverWindow)
	g.unproved, g.hellos = true, 1+hello.copies
	g.timer, e.guests[hello.session] = e.newTimer(g.step), g
	e.touch(&g.timer)
	r := wire.NewReader(hello.requests)
	g.readChunks(&r, func(number uint64, body []byte) { e.Handler(now, Request{body, true, g, number}) })
}

func (g *guest) receive(now mono.Time, packet []byte) {
	e := g.endpoint
	if !g.stream.receive(now, packet, idEnd, func(number uint64, body []byte) { e.Handler(now, Request{body, false, g, number}) }) {
		return
	}
	if g.unproved {
		g.unproved, g.header = false, append([]byte{kindToCaller}, g.hello.session[:]...)
	}
	e.touch(&g.timer)
}

func (g *guest) step(now mono.Time) mono.Time {
	e := g.endpoint
	endAt := g.heardAt.Add(guestIdle)
	held := g.queued + g.assembling
	e.held, g.counted = e.held+held-g.counted, held
	e.unsent, g.countedUnsent = e.unsent+g.queued-g.countedUnsent, g.queued
	if g.ended = g.broken || now >= endAt || held > maxHeld || held > fairHeld && e.held > maxHeldByAll; g.ended {
		e.held, e.unsent = e.held-held, e.unsent-g.queued
		delete(e.guests, g.hello.session)
		g.sender, g.receiver = sender{}, receiver{} // a request that waits may keep the guest for long
		return mono.Never
	}
	if g.unproved {
		g.welcome(now)
		return endAt
	}
	return min(endAt, g.flush(now))
}

// welcome answers each hello with one packet that is no longer.
func (g *guest) welcome(now mono.Time) {
	if g.hellos == 0 {
		return
	}
	if len(g.flight) == 0 {
		g.cut(min(g.hello.size-welcomeOverhead, segmentSize-replySize))
	}
	g.transmit(now, g.flight[0], g.hellos)
	g.hellos = 0
}
