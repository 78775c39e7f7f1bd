package node

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/netip"
	"sync"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/logqueue"
	"kestrel.example/skein/internal/net/introducer"
)

// Introducer drives an introducer's state machine on a socket.
type Introducer struct {
	mu     sync.Mutex // guards all below
	socket socket
	alarm  alarm
	server *introducer.Server
}

// NewIntroducer returns an introducer that will answer on conn.
func NewIntroducer(conn Conn) *Introducer {
	in := &Introducer{socket: socket{conn: tuned(conn), serves: new(wire.Key)}}
	in.server = introducer.New(0, rand.Reader, &in.socket)
	return in
}

// Serve answers until ctx ends, and then closes the socket. Call it once.
func (in *Introducer) Serve(ctx context.Context) (err error) {
	if in.alarm, err = newAlarm(); err != nil {
		return errors.Join(err, in.socket.conn.Close())
	}
	context.AfterFunc(ctx, in.alarm.timer.Close)
	log, flushLog := logqueue.New(slog.Default())
	defer flushLog()
	in.socket.reader.Go(func() { readPackets(in.socket.conn, ctx.Done(), log, in.receive) })
	in.tick()
	in.alarm.run(in.tick)
	defer in.socket.reader.Wait()
	return in.socket.conn.Close()
}

// Stats returns the introducer's load, and its traffic since it started.
func (in *Introducer) Stats() (introducer.Stats, Traffic) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.server.Stats(), in.socket.traffic
}

func (in *Introducer) step(call func(mono.Time)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := in.alarm.now()
	call(now)
	in.alarm.ringBy(now, in.server.Deadline())
}

func (in *Introducer) receive(from netip.AddrPort, data []byte) {
	in.step(func(now mono.Time) { in.server.Receive(now, from, in.socket.arrived(from, data)) })
}

func (in *Introducer) tick() {
	in.step(func(now mono.Time) {
		in.alarm.rang()
		in.server.Tick(now)
	})
}
