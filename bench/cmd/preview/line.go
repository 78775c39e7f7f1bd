package main

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/lab/impair"
)

// line is one phone's way to the keepers. It loses and delays packets in both directions, and counts their bytes with IP and UDP headers.
type line struct {
	loss  float64
	delay time.Duration // each way
	// up is what the phone has sent, and down what has been sent to it, lost or not.
	up, down atomic.Int64
}

// pass calls send after the delay, unless the packet is lost. On a nil line it calls send at once.
func (l *line) pass(packet []byte, count func(*line) *atomic.Int64, send func([]byte)) {
	if l == nil {
		send(packet)
		return
	}
	count(l).Add(int64(len(packet) + impair.HeaderBytes))
	if rand.Float64() >= l.loss {
		held := bytes.Clone(packet)
		time.AfterFunc(l.delay, func() { send(held) })
	}
}

// relay stands at a keeper's listed address, since package mobile takes no socket of the caller's. Each sender gets a port of
// its own towards the keeper, as behind a NAT.
type relay struct {
	conn   *net.UDPConn
	keeper netip.AddrPort
	// lines has the *line of each phone, by its address. Other senders lose nothing.
	lines *sync.Map
	// all holds the fleet's relays. Keepers must see each other at their listed addresses.
	all []*relay
}

func listen() (*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	return conn, conn.SetReadBuffer(4 << 20)
}

func addrOf(conn net.PacketConn) netip.AddrPort {
	return netip.MustParseAddrPort(conn.LocalAddr().String())
}

// run lasts as long as the process.
func (r *relay) run() {
	ports, buffer := map[netip.AddrPort]*net.UDPConn{}, make([]byte, 1<<16)
	for {
		size, from, err := r.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if at := slices.IndexFunc(r.all, func(other *relay) bool { return other.keeper == from }); at >= 0 {
			ports[from] = r.all[at].conn
		}
		if ports[from] == nil {
			if ports[from], err = listen(); err != nil {
				return
			}
			go r.answer(ports[from], from)
		}
		port := ports[from]
		r.lineOf(from).pass(buffer[:size], func(l *line) *atomic.Int64 { return &l.up }, func(packet []byte) {
			_, _ = port.WriteToUDPAddrPort(packet, r.keeper) // one more lost packet
		})
	}
}

func (r *relay) answer(port *net.UDPConn, to netip.AddrPort) {
	for buffer := make([]byte, 1<<16); ; {
		size, _, err := port.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		r.lineOf(to).pass(buffer[:size], func(l *line) *atomic.Int64 { return &l.down }, func(packet []byte) {
			_, _ = r.conn.WriteToUDPAddrPort(packet, to) // one more lost packet
		})
	}
}

func (r *relay) lineOf(phone netip.AddrPort) *line {
	found, _ := r.lines.Load(phone)
	l, _ := found.(*line)
	return l
}
