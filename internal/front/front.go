package front

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/net/consent"
	"kestrel.example/skein/internal/net/fallback"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

const (
	// A front whose packets wait for over longWait drops probes.
	longWait = 100 * time.Millisecond
	// The engine may keep calls waiting engineSlack times as long as a front its packets, before fewer sessions begin.
	engineSlack = 4
	// Calls that wait for one step of over longStep show no overload. A front that claimed strain then would make its phones
	// patient, just before the keeper falls silent.
	longStep = 500 * time.Millisecond
	// A read that brings fewer than fullBatch packets has emptied the socket.
	fullBatch = 64
	// writeEvery is how many packets a front gathers at most before it sends them.
	writeEvery = 256
	// cellsInTurn is how many packets of streams it sends before it looks for other work. They take about a quarter of a millisecond.
	cellsInTurn = 128
	// longestSleep is how rarely an idle front steps its endpoint, which then forgets old ticket keys.
	longestSleep = time.Minute
	// readRetry is the pause after failed reads, so that a broken socket does not spin.
	readRetry = 50 * time.Millisecond
)

// front is one socket and its sessions. Two goroutines take turns at it: one when packets come, and one for mail and timers.
type front struct {
	group *Group
	port  udp.Port
	// post is the Poster of its requests. It adds to held, which the engine's lock guards.
	post session.Poster
	held []func(mono.Time)

	mailMu  sync.Mutex
	mail    []func(mono.Time)
	stirred chan struct{}

	// unsent is the endpoint's Held, and waited how long the last packet had waited in the socket.
	unsent, waited atomic.Int64
	// sent is the BytesOut of its counts.
	sent atomic.Uint64

	mu        sync.Mutex // guards all below
	endpoint  *session.Endpoint
	jobs      offload.Queue
	consent   consent.Host
	timer     *time.Timer
	timerAt   mono.Time
	counts    Counts
	budget    budget
	postponed postponed
	delays    Delays
	// drainedAt is when a read last emptied the socket.
	drainedAt mono.Time
	// cameAt is when the packet that is being handled reached the socket.
	cameAt mono.Time
	// silent is true in a turn in which the keeper is stalled, and so must look dead.
	silent bool
	// wall is the time of the present turn. Out and notes gather what it yields.
	wall  time.Time
	out   udp.Batch
	notes []rpc.LookNote
}

func newFront(g *Group, port udp.Port) *front {
	f := &front{group: g, port: port, stirred: make(chan struct{}, 1), timer: time.NewTimer(0)}
	f.post = func(call func(mono.Time)) { f.held = append(f.held, call) }
	var seed [32]byte
	rand.Read(seed[:])
	f.endpoint = session.New(session.Config{
		Key: g.config.Key, Suite: link.Secure{}, Entropy: mathrand.NewChaCha8(seed), Jobs: &f.jobs, Send: f.send, Back: g.inbox.putCall,
		Shares: len(g.config.Ports), Lag: f.lag,
	})
	f.endpoint.Handler, f.endpoint.Tickets = f.handle, &g.tickets
	f.endpoint.SetFlushLimit(cellsInTurn)
	return f
}

func (f *front) readPackets() {
	turns := yielder{turn: frontTurn}
	for failing := false; ; {
		datagrams, waited, err := f.port.ReadBatch()
		switch {
		case err == nil:
			failing = false
			f.serve(datagrams, waited)
			turns.yield()
		case errors.Is(err, net.ErrClosed):
			return
		case !failing: // one failure may be about one packet, so read on at once
			f.group.config.Log.Warn("cannot read from the socket", "error", err)
			failing = true
		default:
			select {
			case <-f.group.stopping:
				return
			case <-time.After(readRetry):
			}
		}
	}
}

func (f *front) serve(datagrams []udp.Datagram, waited time.Duration) {
	f.waited.Store(int64(waited))
	f.turn(datagrams, waited)
	f.waited.Store(0)
}

func (f *front) lag() time.Duration { return time.Duration(f.waited.Load()) }

func (f *front) awaitMail() {
	turns := yielder{turn: frontTurn}
	for {
		select {
		case <-f.group.stopping:
			f.turn(nil, 0)
			return
		case <-f.stirred:
		case <-f.timer.C:
		}
		// While all cores are busy, as with backlogs, the Go runtime wakes the reader only every 10 ms.
		f.serve(f.port.PollBatch())
		turns.yield()
	}
}

// deliver has functions run in the front's next turn.
func (f *front) deliver(calls ...func(mono.Time)) {
	f.mailMu.Lock()
	f.mail = append(f.mail, calls...)
	f.mailMu.Unlock()
	signal(f.stirred)
}

func (f *front) release() {
	if len(f.held) > 0 {
		f.deliver(f.held...)
		clear(f.held)
		f.held = f.held[:0]
	}
}

func (f *front) takeMail() (mail []func(mono.Time)) {
	f.mailMu.Lock()
	defer f.mailMu.Unlock()
	mail, f.mail = f.mail, nil
	return mail
}

// turn handles the mail and some packets, and sends all that is due.
func (f *front) turn(datagrams []udp.Datagram, waited time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := f.group
	now := g.config.Now()
	f.wall, f.silent = g.config.Wall(), g.config.Board.Stalled(now)
	if f.silent {
		datagrams = nil
	}
	for _, call := range f.takeMail() {
		call(now)
	}
	cameAt := now.Add(-waited)
	f.cameAt = cameAt
	f.reportDelay(now, len(datagrams), waited)
	for _, d := range datagrams {
		f.receive(now, d, waited > longWait)
	}
	for _, job := range f.jobs.Take() {
		g.handshakes <- func() { // never waits: the endpoints together have no more greetings than it holds
			job.Run()
			f.deliver(func(now mono.Time) {
				f.cameAt = cameAt // the hello's calls have waited for the handshake
				job.Done(now)
			})
		}
	}
	f.answerPostponed(now)
	f.passNotes()
	f.reviewBudget(now)
	f.endpoint.Flush(now)
	f.write()
	f.sent.Store(f.counts.BytesOut)
	f.unsent.Store(int64(f.endpoint.Held()))
	if due := min(f.endpoint.Deadline(), f.postponed.deadline(), now.Add(longestSleep)); due < f.timerAt || f.timerAt <= now {
		f.timerAt = due
		f.timer.Reset(due.Sub(now))
	}
}

// reportDelay follows a read of so many packets. A small socket drops packets before they have waited long, so the
// time for which it has not been empty counts too.
func (f *front) reportDelay(now mono.Time, packets int, waited time.Duration) {
	if packets == 0 {
		return
	}
	if packets < fullBatch {
		f.drainedAt = now
	}
	delay := max(waited, now.Sub(f.drainedAt))
	if f.group.config.Board.Age(now) < longStep {
		delay = max(delay, f.group.inbox.callsWait()/engineSlack)
	}
	f.endpoint.Waited(now, delay)
}

func (f *front) receive(now mono.Time, d udp.Datagram, behind bool) {
	packet, ofKeeper := consent.Peek(d.Data), f.group.isKeeper(d.Addr)
	// A phone whose probes wait for the engine sends more of them, and then tries a tunnel. But phones whose hellos are
	// dropped all probe, and the answers would keep the front behind.
	if answer := fallback.Answer(packet, f.group.key); answer != nil && behind {
		f.counts.TurnedAway++
		return
	} else if answer != nil {
		f.counts.PacketsIn, f.counts.BytesIn = f.counts.PacketsIn+1, f.counts.BytesIn+uint64(len(d.Data))
		f.consent.In(d.Addr, d.Data)
		f.send(d.Addr, answer)
		return
	}
	if ofKeeper || !session.ForServer(packet) {
		f.group.inbox.putDatagram(udp.Datagram{Addr: d.Addr, Data: slices.Clone(d.Data)}, packet, ofKeeper)
		return
	}
	f.counts.PacketsIn++
	f.counts.BytesIn += uint64(len(d.Data))
	f.endpoint.Receive(now, d.Addr, f.consent.In(d.Addr, d.Data))
}

// handle answers a request from the board, or passes it to the engine, or sheds it if the engine is too far behind.
func (f *front) handle(now mono.Time, request session.Request) {
	g := f.group
	if note, answered := g.config.Board.Answer(now, f.wall, request); answered {
		f.counts.BoardAnswers++
		f.delays.Looks.Observe(now.Sub(f.cameAt))
		f.notes = append(f.notes, note)
		return
	}
	c, further := classOfRequest(request.Body), time.Duration(0)
	if c == deposits {
		further = g.config.ChecksWait()
	}
	shed := g.inbox.shedding(c, further)
	if shed > 0 && shed > rpc.Rank(request.From(), request.Body, f.wall) && f.postpone(now, c, request) {
		f.counts.TurnedAway++
		return
	}
	f.passNotes() // a phone's report refers to its last look
	if !g.inbox.putRequest(c, request.Remote(f.timedPost(c, request.Body))) {
		request.HangUp() // its caller has had an acknowledgement, and repeats the call only in a new session
	}
}

func (f *front) passNotes() {
	if len(f.notes) > 0 {
		f.group.inbox.putNotes(f.notes)
		f.notes = f.notes[:0]
	}
}

func (f *front) send(to netip.AddrPort, packet []byte) {
	if f.silent {
		return
	}
	datagram := f.consent.Out(to, packet)
	f.counts.BytesOut += uint64(len(datagram))
	if f.out.Add(to, datagram); f.out.Len() == writeEvery {
		f.write()
	}
}

func (f *front) write() {
	if f.out.Len() == 0 {
		return
	}
	failed := f.port.WriteBatch(&f.out)
	f.counts.PacketsOut += uint64(f.out.Len() - failed)
	f.counts.WriteErrors += uint64(failed)
	f.out.Reset()
}

func (f *front) snapshot() Counts {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := f.counts
	counts.Load = counts.Plus(f.endpoint.Load())
	return counts
}
