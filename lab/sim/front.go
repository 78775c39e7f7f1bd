package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// front stands between the phones and the engine of a keeper that has an illness, as those of internal/front do on a real one.
// It goes on acknowledging packets while the engine is held up, until the board says that the keeper is stalled. It sheds no load.
// A sound keeper needs none, since its engine's endpoint is never held up.
type front struct {
	keeper   *phone
	board    *rpc.Board
	endpoint *session.Endpoint
	jobs     offload.Queue
	// These wait for the engine, and held for the end of the engine's step.
	notes     []rpc.LookNote
	requests  []session.Request
	callsBack []func(mono.Time)
	held      []func(mono.Time)
}

// newFront follows each start of the node.
func newFront(p *phone) *front {
	f := &front{keeper: p, board: p.node.Board()}
	seed := sha256.Sum256(binary.AppendUvarint(p.keySeed[:], p.boots))
	f.endpoint = session.New(session.Config{
		Key: p.node.PrivateKey(), Suite: cmp.Or[link.Suite](p.config.Suite, link.Secure{}), Entropy: rand.NewChaCha8(seed), Jobs: &f.jobs, Send: f.send,
		Back: func(_ session.Effort, call func(mono.Time)) { f.callsBack = append(f.callsBack, call) },
	})
	f.endpoint.Handler, f.endpoint.Tickets = f.handle, new(session.TicketKeys)
	f.endpoint.SetBudget(p.node.SessionsRate())
	return f
}

func (f *front) silent() bool { return f.board.Stalled(f.keeper.mono()) }

func (f *front) send(to netip.AddrPort, packet []byte) {
	if !f.silent() {
		f.keeper.keeperCPU.sent(packet)
		f.keeper.send(to, packet, nil)
	}
}

func (f *front) handle(now mono.Time, request session.Request) {
	note, answered := f.board.Answer(now, f.keeper.wall(), request)
	if f.keeper.keeperCPU.called(answered); answered {
		f.notes = append(f.notes, note)
	} else {
		f.requests = append(f.requests, request.Remote(func(call func(mono.Time)) { f.held = append(f.held, call) }))
	}
}

// flush follows each of its inputs.
func (f *front) flush() {
	now := f.keeper.mono()
	for _, job := range f.jobs.Take() {
		job.Run()
		job.Done(now)
	}
	f.endpoint.Flush(now)
}

func (f *front) hasWork() bool { return len(f.notes)+len(f.requests)+len(f.callsBack) > 0 }

// feedEngine gives it all that waits.
func (f *front) feedEngine() {
	notes, requests, callsBack := f.notes, f.requests, f.callsBack
	f.notes, f.requests, f.callsBack = nil, nil, nil
	f.keeper.node.ServeFronts(f.keeper.mono(), notes, requests, nil, callsBack, f.endpoint.Held())
}

// release follows the end of a step of the engine.
func (f *front) release() {
	held := f.held
	f.held = nil
	for _, call := range held {
		call(f.keeper.mono())
	}
	f.endpoint.SetBudget(f.keeper.node.SessionsRate())
	f.flush()
}
