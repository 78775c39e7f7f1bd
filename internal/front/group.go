// Package front stands between a keeper's engine and the network, so that the keeper can use all its cores.
//
// Each front has a socket on the keeper's port, and the sessions of the phones whose packets the kernel sends to that socket.
// It decrypts, acknowledges and repeats, resumes sessions, and answers looks from the [rpc.Board], all without the engine's
// lock. Everything else waits in the inbox, from which one goroutine feeds the engine: other requests, the packets of links,
// and the sessions with other keepers.
//
//	socket -> front --requests and packets--> inbox -> engine
//	           ^  ^------ board <---------------------'  |
//	           '--------- answers <-- held until the step has ended
//
// The package has only goroutines and queues. The protocol that they run is that of packages session and rpc, which the
// simulator drives too. journal/keeper-fronts.md has the measurements.
package front

import (
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// Work is what the engine is to handle in one step.
type Work struct {
	// Datagrams are as they came from the socket, and may be overwritten.
	Datagrams []udp.Datagram
	Requests  []session.Request
	// Deposits holds the further requests, which have been checked.
	Deposits []*rpc.Precheck
	// CallsBack are those of [session.Request.Back].
	CallsBack []func(mono.Time)
	// Notes must be delivered before the requests.
	Notes []rpc.LookNote
	// Waited is for how long the keeper's packets wait at present.
	Waited time.Duration
}

// Config is what a Group works with.
type Config struct {
	Key ed25519.PrivateKey
	// Ports has one for each front. The group's owner closes their socket.
	Ports []udp.Port
	Board *rpc.Board
	Codec wire.Codec
	// Rate is how many bytes a second all the fronts together may send. Only streams wait for that budget.
	Rate float64
	// Now and Wall are the engine's clocks.
	Now  func() mono.Time
	Wall func() time.Time
	// Step has the engine handle some work, which is valid only during the call.
	Step func(Work)
	// ChecksWait returns for how long the oldest message has waited since the engine took it, for the check of its signature and then for the engine again.
	ChecksWait func() time.Duration
	Log        *slog.Logger
}

// Group is all the fronts of one keeper.
type Group struct {
	config  Config
	key     wire.Key
	fronts  []*front
	inbox   *inbox
	outbox  *outbox
	tickets session.TicketKeys
	keepers atomic.Pointer[map[netip.AddrPort]bool]
	// handshakes holds the full handshakes that wait for a core.
	handshakes chan func()

	stopping chan struct{}
	// readers end when the socket is closed, and workers when stopping is.
	readers, workers sync.WaitGroup
}

// New returns a group that can take the engine's packets. It reads nothing before Start.
func New(config Config) *Group {
	g := &Group{config: config, key: wire.KeyOf(config.Key), inbox: newInbox(), outbox: newOutbox(config.Ports[0]), stopping: make(chan struct{})}
	g.handshakes = make(chan func(), session.MaxGreetings)
	g.SetFleet(new(fleet.List))
	for _, port := range config.Ports {
		g.fronts = append(g.fronts, newFront(g, port))
	}
	return g
}

// Start begins to serve.
func (g *Group) Start() {
	for _, f := range g.fronts {
		g.readers.Go(f.readPackets)
		g.workers.Go(f.awaitMail)
	}
	for range runtime.GOMAXPROCS(0) {
		g.workers.Go(g.shakeHands)
		g.workers.Go(g.checkDeposits)
	}
	g.workers.Go(g.feedEngine)
	g.workers.Go(func() { g.outbox.run(g.stopping) })
}

// Stop sends what the engine has released, and ends the group's goroutines. In between it calls closeSocket, and returns its error.
func (g *Group) Stop(closeSocket func() error) error {
	close(g.stopping)
	g.workers.Wait()
	g.outbox.send()
	defer g.readers.Wait()
	return closeSocket()
}

// SetFleet names the other keepers, whose packets go first. If the sessions with them failed, the keeper would soon count for nothing.
func (g *Group) SetFleet(list *fleet.List) {
	keepers := map[netip.AddrPort]bool{}
	for _, k := range list.Keepers {
		keepers[k.Addr] = true
	}
	g.keepers.Store(&keepers)
}

func (g *Group) isKeeper(addr netip.AddrPort) bool { return (*g.keepers.Load())[addr] }

// Send takes a packet of the engine's. Like the engine's answers, it is held until Release. The caller has the engine's lock.
func (g *Group) Send(to netip.AddrPort, datagram []byte) { g.outbox.hold(to, datagram, g.isKeeper(to)) }

// Release lets out all that the engine has said in a step. The caller has the engine's lock, and has brought the board up to date.
func (g *Group) Release() {
	g.outbox.release()
	for _, f := range g.fronts {
		f.release()
	}
}

// shakeHands runs full handshakes. They have goroutines of their own, so that neither a resumed wake nor the check of a
// message's signature waits in line behind them.
func (g *Group) shakeHands() {
	turns := yielder{turn: handshakeTurn}
	for {
		select {
		case <-g.stopping:
			return
		case handshake := <-g.handshakes:
			handshake()
			turns.yield()
		}
	}
}

func (g *Group) feedEngine() {
	var work Work
	turns := yielder{turn: engineTurn}
	for {
		select {
		case <-g.stopping:
			return
		case <-g.inbox.stirred:
		}
		if g.inbox.take(&work) {
			work.Waited = max(g.inbox.longestWait(), g.outbox.waited())
			for _, f := range g.fronts {
				work.Waited = max(work.Waited, f.lag())
			}
			g.config.Step(work)
			turns.yield() // the fronts that the step has woken may be waiting for this core
		}
	}
}

// DepositsWait returns for how long the oldest deposit has waited for the engine.
func (g *Group) DepositsWait() time.Duration { return g.inbox.wait(deposits) }

// Unsent returns the bytes that wait in the buffers of the fronts' sessions.
func (g *Group) Unsent() (bytes int) {
	for _, f := range g.fronts {
		bytes += int(f.unsent.Load())
	}
	return bytes
}

// Counts is what the fronts have done since the start. The packets that they have passed on to or from the engine are in it
// only if they were lost on the way.
type Counts struct {
	// Its TurnedAway also counts the packets and requests for which the engine had no time.
	session.Load
	PacketsIn, PacketsOut, BytesIn, BytesOut, WriteErrors uint64
}

// Counts returns a snapshot.
func (g *Group) Counts() Counts {
	sum := Counts{Load: session.Load{TurnedAway: g.inbox.dropped.Load()}, WriteErrors: g.outbox.lost.Load()}
	for _, f := range g.fronts {
		c := f.snapshot()
		sum.Load = sum.Plus(c.Load)
		sum.PacketsIn, sum.BytesIn = sum.PacketsIn+c.PacketsIn, sum.BytesIn+c.BytesIn
		sum.PacketsOut, sum.BytesOut, sum.WriteErrors = sum.PacketsOut+c.PacketsOut, sum.BytesOut+c.BytesOut, sum.WriteErrors+c.WriteErrors
	}
	return sum
}

// signal wakes the goroutine that waits on a channel with room for one token.
func signal(stirred chan struct{}) {
	select {
	case stirred <- struct{}{}:
	default:
	}
}
