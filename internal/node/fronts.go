package node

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

// OpenFronts puts a front for each core between a keeper's socket and its engine. A [Conn] of the app's gets one front.
// The function that it returns has the socket send from one of the host's addresses.
func (d *Driver) OpenFronts(wall func() time.Time) (sendFrom func(netip.AddrPort), err error) {
	var ports []udp.Port
	if s, splits := d.socket.conn.(splitter); splits {
		ports, err = s.Split(min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxFronts))
	} else {
		ports = []udp.Port{udp.OneByOne(d.socket.conn)}
	}
	if err != nil {
		return nil, err
	}
	d.Fronts = front.New(front.Config{
		Key: d.Engine.PrivateKey(), Ports: ports, Board: d.Engine.Board(), Codec: d.Engine.Codec(), Rate: d.Engine.SessionsRate(),
		Now: d.alarm.now, Wall: wall, Step: d.serveFronts, ChecksWait: d.jobs.waited, Log: d.Log,
	})
	bound := d.socket.conn
	d.socket.conn = frontedConn{bound, d.Fronts}
	return func(addr netip.AddrPort) { prefer(bound, addr) }, nil
}

func (d *Driver) serveFronts(work front.Work) {
	d.Step(func(e *engine.Node, now mono.Time) {
		e.Waited(now, work.Waited)
		e.ServeFronts(now, work.Notes, work.Requests, work.Deposits, work.CallsBack, d.Fronts.Unsent())
		for _, in := range work.Datagrams {
			e.Receive(now, in.Addr, d.socket.arrived(in.Addr, in.Data))
		}
	})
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

// withFronts adds the fronts' packets to the engine's.
func withFronts(t Traffic, fronts front.Counts) Traffic {
	return Traffic{
		PacketsIn: t.PacketsIn + fronts.PacketsIn, PacketsOut: t.PacketsOut + fronts.PacketsOut,
		BytesIn: t.BytesIn + fronts.BytesIn, BytesOut: t.BytesOut + fronts.BytesOut, WriteErrors: t.WriteErrors + fronts.WriteErrors,
	}
}
