package main

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
)

// line delays and loses packets. Each member advertises a port of the line's, which passes on what comes to it, from the
// port of its sender.
type line struct {
	profile impair.Profile
	began   time.Time
	ports   sync.Map // the member's own address to its *port
}

type port struct {
	conn *net.UDPConn
	mu   sync.Mutex
	// These count what the member has sent, with IP and UDP headers.
	packets, bytes float64
}

type delayed struct {
	from *port
	data []byte
	at   time.Time
}

func newLine(profile impair.Profile) *line { return &line{profile: profile, began: time.Now()} }

// add returns the port of the member that listens at addr. It lasts as long as the process.
func (l *line) add(addr netip.AddrPort) (*port, error) {
	conn, err := listen()
	if err != nil {
		return nil, err
	}
	p, queue := &port{conn: conn}, make(chan delayed, 1<<15)
	l.ports.Store(addr, p)
	go l.take(conn, queue)
	go func() {
		for d := range queue {
			time.Sleep(time.Until(d.at))
			_, _ = d.from.conn.WriteToUDPAddrPort(d.data, addr) // one more lost packet
		}
	}()
	return p, conn.SetReadBuffer(8 << 20)
}

func (l *line) take(conn *net.UDPConn, queue chan<- delayed) {
	link, buffer := impair.NewLink(l.profile, rand.Uint64()), make([]byte, impair.MaxPacket)
	for {
		size, from, err := conn.ReadFromUDPAddrPort(buffer)
		sender, known := l.ports.Load(from)
		if err != nil || !known {
			continue
		}
		p := sender.(*port)
		p.mu.Lock()
		p.packets, p.bytes = p.packets+1, p.bytes+float64(size+impair.HeaderBytes)
		p.mu.Unlock()
		if _, ok := link.Receive(mono.Time(time.Since(l.began)), size); ok {
			queue <- delayed{p, bytes.Clone(buffer[:size]), time.Now().Add(2 * l.profile.Delay)}
		}
	}
}

func listen() (*net.UDPConn, error) {
	return net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
}
