package skein

import (
	"net/netip"
	"runtime"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/front"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/engine"
)

// maxFronts bounds a keeper's sockets. One engine cannot keep more of them busy.
const maxFronts = 16

// splitter is a socket that can spread its packets over several ports, as a [udp.Socket] and the lab's sockets can.
type splitter interface {
	Split(count int) ([]udp.Port, error)
}

// openFronts puts a front for each core between a keeper's socket and its engine. A [Conn] of the app's gets one front.
func (n *Node) openFronts(wall func() time.Time) (err error) {
	var ports []udp.Port
	if s, splits := n.socket.conn.(splitter); splits {
		ports, err = s.Split(min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxFronts))
	} else {
		ports = []udp.Port{udp.OneByOne(n.socket.conn)}
	}
	if err != nil {
		return err
	}
	n.fronts = front.New(front.Config{
		Key: n.engine.PrivateKey(), Ports: ports, Board: n.engine.Board(), Codec: n.engine.Codec(), Rate: n.engine.SessionsRate(),
		Now: n.alarm.now, Wall: wall, Step: n.serveFronts, ChecksWait: n.jobs.waited, Log: n.log,
	})
	n.socket.conn = frontedConn{n.socket.conn, n.fronts}
	return nil
}

func (n *Node) serveFronts(work front.Work) {
	n.step(func(e *engine.Node, now mono.Time) {
		e.Waited(now, work.Waited)
		e.ServeFronts(now, work.Notes, work.Requests, work.Deposits, work.CallsBack, n.fronts.Unsent())
		for _, d := range work.Datagrams {
			e.Receive(now, d.Addr, n.socket.arrived(d.Addr, d.Data))
		}
	})
}

// withFronts adds the fronts' packets to the engine's.
func withFronts(t Traffic, fronts front.Counts) Traffic {
	return Traffic{
		PacketsIn: t.PacketsIn + fronts.PacketsIn, PacketsOut: t.PacketsOut + fronts.PacketsOut,
		BytesIn: t.BytesIn + fronts.BytesIn, BytesOut: t.BytesOut + fronts.BytesOut, WriteErrors: t.WriteErrors + fronts.WriteErrors,
	}
}

// frontedConn is a keeper's socket as its engine sees it. Only the fronts read.
type frontedConn struct {
	Conn
	fronts *front.Group
}

func (c frontedConn) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	c.fronts.Send(to, datagram)
	return len(datagram), nil
}

func (c frontedConn) Close() error { return c.fronts.Stop(c.Conn.Close) }
