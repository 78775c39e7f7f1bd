package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/consent"
	"kestrel.example/skein/internal/net/fallback"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

const (
	// longestPacket exceeds the largest packet, 1,280 bytes, with room for a test rig's own header.
	longestPacket = 2048
	// readBuffer holds any datagram, since Windows fails the read of one that does not fit, and a stranger can send those.
	readBuffer = 1 << 16
	// readRetry is the pause after a failed read, so that a broken socket does not spin.
	readRetry = 50 * time.Millisecond
	// maxOwnAddrs leaves room in an invite for other members, on a machine with many interfaces.
	maxOwnAddrs = 3
	// After longIdle with no input, a packet that is read more than lateRead after it came shows a freeze. A node
	// that is merely short of CPU seldom meets both.
	longIdle, lateRead = 2 * time.Second, 100 * time.Millisecond

	portFile = "port"
)

// Conn is a packet socket. skein.Conn says what it must do.
type Conn interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// Traffic counts packets and their bytes. skein.Traffic describes the fields.
type Traffic struct {
	PacketsIn, PacketsOut uint64
	BytesIn, BytesOut     uint64
	WriteErrors           uint64
}

func (t *Traffic) received(data []byte) {
	t.PacketsIn++
	t.BytesIn += uint64(len(data))
}

func (t *Traffic) sent(data []byte, ok bool) {
	if !ok {
		t.WriteErrors++
		return
	}
	t.PacketsOut++
	t.BytesOut += uint64(len(data))
}

// socket is a Conn and its counts. Its owner's mutex guards the counts.
type socket struct {
	conn    Conn
	reader  sync.WaitGroup
	traffic Traffic
	// attendedAt is when the owner last took its mutex.
	attendedAt mono.Time
	consent    consent.Host
	// way, unless nil, takes the packets while UDP is blocked.
	way *fallback.Way
	// serves, unless nil, is the key for which the socket answers probes: a keeper's, or zero for an introducer.
	serves *wire.Key
}

// neglected reports whether a packet has lain unread while the process did nothing for long. An idle node has no
// timer due for many seconds, so this is the only sign of a freeze in which it has missed something.
func (s *socket) neglected(now mono.Time) bool {
	idle := now.Sub(s.attendedAt)
	s.attendedAt = now
	if idle < longIdle {
		return false
	}
	conn, ok := s.conn.(*udp.Socket)
	return ok && conn.Waited(idle) > lateRead
}

// Packet sends data. To the protocol a failure is one more lost packet.
func (s *socket) Packet(to netip.AddrPort, data []byte) {
	if s.way != nil {
		if taken, sent := s.way.Send(s.attendedAt, to, data); taken {
			s.traffic.sent(data, sent)
			return
		}
	}
	s.write(to, s.consent.Out(to, data))
}

func (s *socket) write(to netip.AddrPort, datagram []byte) {
	_, err := s.conn.WriteToUDPAddrPort(datagram, to)
	s.traffic.sent(datagram, err == nil)
}

// arrived takes a datagram, which it may overwrite, and returns the packet in it.
func (s *socket) arrived(from netip.AddrPort, datagram []byte) []byte {
	s.traffic.received(datagram)
	packet := s.consent.In(from, datagram)
	if s.way != nil && len(packet) > 0 {
		s.way.Heard(from, packet)
	}
	if s.serves != nil {
		if answer := fallback.Answer(packet, *s.serves); answer != nil {
			s.Packet(from, answer)
		}
	}
	return packet
}

func (s *socket) localAddr() netip.AddrPort {
	addr, _ := netip.ParseAddrPort(s.conn.LocalAddr().String())
	return wire.Unmap(addr)
}

// dialAddrs returns the addresses at which the socket can be reached from its own networks.
func (s *socket) dialAddrs() (likely, unlikely []netip.AddrPort) {
	local := s.localAddr()
	if !local.Addr().IsUnspecified() {
		return []netip.AddrPort{local}, nil
	}
	at := func(ip netip.Addr) netip.AddrPort { return netip.AddrPortFrom(ip, local.Port()) }
	own := udp.OwnAddrs()
	first := min(len(own), maxOwnAddrs)
	return append(each.Map(own[:first], at), at(netip.AddrFrom4([4]byte{127, 0, 0, 1}))), each.Map(own[first:], at)
}

// listen binds address. Where that leaves the port open, it prefers the one stored in fsys.
func listen(address string, fsys disk.FS, log *slog.Logger) (Conn, error) {
	addr, err := net.ResolveUDPAddr("udp", cmp.Or(address, ":0"))
	if err != nil {
		return nil, fmt.Errorf("listen: %w", err)
	}
	stored, _ := smallfile.Read(fsys, portFile) // a hint: without it members take longer to find the node
	preferred := *addr
	if addr.Port == 0 {
		preferred.Port, _ = strconv.Atoi(string(stored))
	}
	conn, err := udp.Listen(&preferred)
	if err != nil && preferred.Port != addr.Port {
		log.Warn("the last port is not free, so taking another", "error", err)
		conn, err = udp.Listen(addr)
	}
	if err != nil {
		return nil, err
	}
	if port := strconv.Itoa(conn.LocalAddr().(*net.UDPAddr).Port); port != string(stored) {
		if err := smallfile.Write(fsys, portFile, []byte(port)); err != nil {
			log.Warn("cannot store the port for the next start", "error", err)
		}
	}
	return conn, nil
}

// tuned returns conn, as a [udp.Socket] if it is a real one.
func tuned(conn Conn) Conn {
	plain, ok := conn.(*net.UDPConn)
	if !ok {
		return conn
	}
	return udp.Wrap(plain)
}

// readPackets passes each packet to receive until conn or done is closed.
func readPackets(conn Conn, done <-chan struct{}, log *slog.Logger, receive func(netip.AddrPort, []byte)) {
	buffer := make([]byte, readBuffer)
	for failing := false; ; {
		size, from, err := conn.ReadFromUDPAddrPort(buffer)
		if err == nil {
			if failing = false; size <= longestPacket {
				receive(wire.Unmap(from), buffer[:size])
			}
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if !failing { // one failure may be about one packet, so read on at once
			log.Warn("cannot read from the socket", "error", err)
			failing = true
			continue
		}
		select {
		case <-done:
			return
		case <-time.After(readRetry):
		}
	}
}

// LocalAddr returns the address of the socket.
func (d *Driver) LocalAddr() netip.AddrPort { return d.socket.localAddr() }

// DialAddrs returns the socket's addresses for an invite.
func (d *Driver) DialAddrs() (likely, unlikely []netip.AddrPort) { return d.socket.dialAddrs() }

// Traffic returns what the node has sent and received, with a keeper's fronts. A node that is stalled repeats what it last said.
func (d *Driver) Traffic() Traffic {
	d.StepUnlessStalled(func(mono.Time) { d.traffic.Set(d.socket.traffic) })
	if d.Fronts != nil {
		return withFronts(d.traffic.Get(), d.Fronts.Counts())
	}
	return d.traffic.Get()
}
