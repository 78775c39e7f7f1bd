package session

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/transfer"
)

const (
	// guestIdle is the silence after which a server forgets a session. Its caller has done so first.
	guestIdle = callerIdle + 5*time.Second
	// maxGuests bounds a server's sessions, and MaxGreetings the handshakes that wait for a core. Further hellos get no answer,
	// except that a new session replaces the oldest one whose caller has sent nothing since its hello.
	maxGuests, MaxGreetings = 1 << 18, 2048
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
	// wakes is true if its hello had calls.
	wakes bool
	// streams is nil until the session's first read.
	streams *transfer.Sender
	// counted is its part of the endpoint's held bytes, and countedUnsent its part of the unsent ones.
	counted, countedUnsent int
	// unproved is true until a packet has shown that the caller gets what is sent to its address. Meanwhile hellos counts those that wait for an answer.
	unproved bool
	hellos   int
	// network is where it was proved.
	network netip.Prefix
	// awaited counts the early calls that a remote handler has yet to answer. Ticket, unless nil, follows their answers.
	awaited int
	ticket  []byte
	// ended is the only field that a remote handler reads and the endpoint changes.
	ended atomic.Bool
}

// Request is one call, as its server sees it.
type Request struct {
	Body []byte
	// Early is true if it came in a first packet. It may then be a replay, and must change nothing.
	Early bool

	guest  *guest
	number uint64
	// post is nil unless the request is remote.
	post Poster
}

// From returns the caller's key, which the handshake has proved.
func (r Request) From() wire.Key { return r.guest.key }

// Open reports whether an answer could still reach the caller.
func (r Request) Open() bool { return !r.guest.ended.Load() }

// Answer sends the answer with the next Flush. It must be at most MaxMessage long, and must not change afterwards.
func (r Request) Answer(answer []byte) {
	if g := r.guest; r.post != nil {
		r.answerRemotely(answer)
	} else if r.Open() {
		if g.streams != nil {
			g.streams.Stop(r.number)
		}
		g.enqueue(r.number, answer)
		g.endpoint.touch(&g.timer)
	}
}

// HangUp ends the request's session, for a handler that can neither answer the request nor keep it. The caller then begins another.
func (r Request) HangUp() {
	r.guest.broken = true
	r.guest.endpoint.touch(&r.guest.timer)
}

// Guests returns how many sessions the server has.
func (e *Endpoint) Guests() int { return len(e.guests) }

// Load is what callers have asked of a server.
type Load struct {
	Sessions int `json:"sessions"`
	// Handshakes counts the sessions that have begun since the start, and Resumed those of them that needed only a ticket.
	Handshakes uint64 `json:"handshakes"`
	Resumed    uint64 `json:"resumed"`
	// TurnedAway counts the hellos for which it had no time or room.
	TurnedAway uint64 `json:"turned_away"`
	// BoardAnswers counts the calls that a keeper's fronts have answered without its engine. The endpoint leaves it at zero.
	BoardAnswers uint64 `json:"board_answers"`
}

// Load returns a snapshot.
func (e *Endpoint) Load() Load { return e.load.Plus(Load{Sessions: e.Guests()}) }

// Plus returns the load of two endpoints together.
func (l Load) Plus(other Load) Load {
	return Load{l.Sessions + other.Sessions, l.Handshakes + other.Handshakes, l.Resumed + other.Resumed, l.TurnedAway + other.TurnedAway, l.BoardAnswers + other.BoardAnswers}
}

// oldestUnproved returns the oldest guest that has sent only hellos, or nil.
func (e *Endpoint) oldestUnproved() *guest {
	for ; len(e.unproved) > 0; e.unproved[0], e.unproved = nil, e.unproved[1:] {
		if g := e.unproved[0]; g.unproved && !g.ended.Load() {
			return g
		}
	}
	e.unproved = nil
	return nil
}

func (e *Endpoint) places() int { return maxGuests / e.config.Shares }

func (e *Endpoint) full() bool { return len(e.guests) >= e.places() }

// handshakesWait returns for how long the oldest handshake has waited for a core.
func (e *Endpoint) handshakesWait(now mono.Time) time.Duration {
	for len(e.line) > 0 && e.greetings[e.line[0].session] != e.line[0] {
		e.line[0], e.line = nil, e.line[1:]
	}
	if len(e.line) == 0 {
		return 0
	}
	return now.Sub(e.line[0].cameAt)
}

func (e *Endpoint) overloaded(now mono.Time) bool {
	return e.handshakesWait(now) > longestQueue || len(e.line) >= MaxGreetings/e.config.Shares
}

// receiveHello takes the claim of a knock, or nil.
func (e *Endpoint) receiveHello(now mono.Time, from netip.AddrPort, packet []byte, c *Claim) {
	mark := fingerprintOf(packet)
	switch g, pending := e.guests[mark.session], e.greetings[mark.session]; {
	case g != nil:
		if g.hello == mark && g.addr == from && g.unproved {
			g.hellos++
			e.touch(&g.timer)
		} else if g.hello == mark && g.addr != from && !g.unproved {
			g.sayMoved(from)
		}
	case pending != nil:
		if pending.fingerprint == mark {
			pending.copies = 1
		}
	case e.admission.exempts(packet) || e.admission.admits(now, e.room(now, packet), c):
		e.takeHello(now, from, mark, packet)
	default:
		if e.load.TurnedAway++; c != nil {
			e.sayBusy(now, from, packet, *c)
		}
	}
}

func (e *Endpoint) takeHello(now mono.Time, from netip.AddrPort, mark fingerprint, packet []byte) {
	if e.full() && e.oldestUnproved() == nil || e.hasItsShare(from) {
		e.load.TurnedAway++
		return
	}
	hello := &greeting{fingerprint: mark, cameAt: now}
	if hello.resume(now, e.Tickets, e.config.Entropy, packet) {
		e.load.Resumed++
		if e.admit(now, from, hello); e.guests[mark.session].wakes {
			e.admission.resumed++
		}
		return
	}
	overloaded := e.overloaded(now)
	first := len(e.line) > 0 && e.jumpsLine(now, from)
	if overloaded && !first {
		e.load.TurnedAway++
		return
	}
	packet, seed := slices.Clone(packet), make([]byte, 32)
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
	if oldest := e.oldestUnproved(); oldest != nil && e.full() {
		oldest.end()
	}
	e.load.Handshakes++
	g := &guest{hello: hello.fingerprint, key: hello.from}
	g.stream = e.newStream(now, from, slices.Concat([]byte{kindWelcome}, hello.session[:], hello.reply), hello.keys.toCaller, hello.keys.toServer, serverWindow)
	if c := e.callers[Server{hello.from, from}]; c != nil && e.serves() { // a keeper calls only other keepers
		g.joinKeepers(&c.path)
	}
	g.unproved, g.hellos = true, 1+hello.copies
	g.timer, e.guests[hello.session] = e.newTimer(g.step), g
	e.unproved = append(e.unproved, g)
	e.touch(&g.timer)
	r := wire.NewReader(hello.requests)
	g.readChunks(&r, func(number uint64, body []byte) {
		g.wakes = true
		e.Handler(now, Request{Body: body, Early: true, guest: g, number: number})
	})
	if wantsTicket := r.Byte() == ticketRequest[1]; wantsTicket && e.Tickets != nil {
		g.ticket = e.Tickets.seal(now, e.config.Entropy, ticketContent{hello.from, hello.keys.next, hello.expiresAt})
	}
}

func (g *guest) receive(now mono.Time, packet []byte) {
	e := g.endpoint
	if !g.stream.receive(now, packet, idEnd, func(number uint64, body []byte) { e.Handler(now, Request{Body: body, guest: g, number: number}) }) {
		return
	}
	g.prove()
}

// prove notes that a genuine packet has come from the caller's address, and has the next Flush look at the session.
func (g *guest) prove() {
	if g.unproved && g.wakes {
		g.endpoint.admission.further++
	}
	if g.unproved {
		g.unproved, g.header = false, append([]byte{kindToCaller}, g.hello.session[:]...)
		g.broken = g.broken || g.endpoint.hasItsShare(g.addr) // it may have sent all its hellos first
		g.network = hosts.Network(g.addr.Addr())
		g.endpoint.admission.occupancy.add(g.network, 1)
	}
	g.endpoint.touch(&g.timer)
}

func (g *guest) step(now mono.Time) mono.Time {
	if g.ended.Load() {
		return mono.Never
	}
	e := g.endpoint
	endAt := g.heardAt.Add(guestIdle)
	held := g.queued + g.assembling
	e.held, g.counted = e.held+held-g.counted, held
	e.unsent, g.countedUnsent = e.unsent+g.queued-g.countedUnsent, g.queued
	if g.broken || now >= endAt || held > maxHeld || held > fairHeld && e.held > maxHeldByAll/e.config.Shares {
		g.end()
		return mono.Never
	}
	if g.unproved {
		if heldUntil := g.heardAt.Add(longestHold); g.awaited > 0 && now < heldUntil {
			return heldUntil
		}
		g.welcome(now)
		return endAt
	}
	return min(endAt, g.flush(now))
}

func (g *guest) end() {
	e := g.endpoint
	g.ended.Store(true)
	e.held, e.unsent = e.held-g.counted, e.unsent-g.countedUnsent
	e.plan(&g.timer, mono.Never)
	delete(e.guests, g.hello.session)
	if !g.unproved {
		e.admission.occupancy.add(g.network, -1)
	}
	if g.streams != nil {
		g.streams.Close()
	}
	g.sender, g.receiver = sender{}, receiver{} // a request that waits may keep the guest for long
	e.oldestUnproved()                          // lets go of the guests that have ended
}

// welcome answers each hello with one packet that is no longer.
func (g *guest) welcome(now mono.Time) {
	if g.hellos == 0 {
		return
	}
	if len(g.flight) == 0 {
		if g.ticket != nil {
			g.enqueue(ticketCall, g.ticket)
			g.ticket = nil
		}
		g.cut(min(g.hello.size-welcomeOverhead, segmentSize-replySize))
	}
	g.transmit(now, g.flight[0], g.hellos)
	g.hellos = 0
}
