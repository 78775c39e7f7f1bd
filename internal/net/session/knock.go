package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A knock is a hello that a busy server can rank and answer without a handshake. A caller sends one in place of the hello's spare copy.
// An older server drops it as unknown, and reads the other copy.
//
//	knock  0x2b | the hello after its kind | its kind | priority | tenths of a second waited[2] | tag[8]
//	busy   0x2c | session[8] | pause in ms[2] | tag[8]
//
// A tag is an HMAC under the server's public key, like WireGuard's mac1. It covers the hello's ephemeral key and the fields before the tag.
// So a stranger still gets no answer. One who knows the key and sees the hello can forge "busy", but could as well drop the hello.

const (
	tagSize = 8
	// knockOverhead is how much longer a knock is than its hello.
	knockOverhead = 4 + tagSize
	busySize      = idEnd + 2 + tagSize
	ageUnit       = 100 * time.Millisecond
	// A caller that has waited for longestWait goes on knocking, but no longer tells its node that its turn will come.
	longestWait = 3 * time.Minute
)

// claim is a caller's word on who waits for it, and since when.
type claim struct {
	priority Priority
	age      time.Duration
}

func tagOf(server wire.Key, kind byte, hello, fields []byte) []byte {
	mac := hmac.New(sha256.New, server[:])
	mac.Write(slices.Concat([]byte("skein/5 knock"), []byte{kind}, hello[1:1+ephemeralSize], fields))
	return mac.Sum(nil)[:tagSize]
}

func knockOf(server wire.Key, hello []byte, c claim) []byte {
	fields := binary.BigEndian.AppendUint16([]byte{hello[0], byte(c.priority)}, uint16(min(c.age/ageUnit, math.MaxUint16)))
	return slices.Concat([]byte{kindKnock}, hello[1:], fields, tagOf(server, kindKnock, hello, fields))
}

// receiveKnock overwrites the packet.
func (e *Endpoint) receiveKnock(now mono.Time, from netip.AddrPort, packet []byte) {
	if len(packet) < helloOverhead+knockOverhead {
		return
	}
	hello, fields, tag := packet[:len(packet)-knockOverhead], packet[len(packet)-knockOverhead:len(packet)-tagSize], packet[len(packet)-tagSize:]
	if hello[0] = fields[0]; hello[0] != kindHello && hello[0] != kindResume {
		return
	}
	if e.room(now, hello) == 1 || !hmac.Equal(tag, tagOf(e.self.key, kindKnock, hello, fields)) {
		e.receiveHello(now, from, hello, nil)
		return
	}
	e.receiveHello(now, from, hello, &claim{min(Priority(fields[1]), Sending), time.Duration(binary.BigEndian.Uint16(fields[2:])) * ageUnit})
}

// sayBusy tells the caller of a knock when to come back.
func (e *Endpoint) sayBusy(now mono.Time, to netip.AddrPort, hello []byte, c claim) {
	chance := float64(hello[len(hello)-1]+byte(c.age/ageUnit)*97) / 256 // a hello ends in a tag, and may come several times
	fields := binary.BigEndian.AppendUint16(nil, uint16(e.admission.book(now, c, chance)/time.Millisecond))
	e.config.Send(to, slices.Concat([]byte{kindBusy}, hello[1:idEnd], fields, tagOf(e.self.key, kindBusy, hello, fields)))
}

// receiveBusy has the caller stay silent for the pause that its server asks for.
func (c *caller) receiveBusy(now mono.Time, packet []byte) {
	d := &c.dial
	if d.state == nil || len(packet) != busySize {
		return
	}
	fields, tag := packet[idEnd:busySize-tagSize], packet[busySize-tagSize:]
	if !hmac.Equal(tag, tagOf(c.server.Key, kindBusy, d.hello, fields)) {
		return
	}
	// Knocks go singly from now on, so it takes twice as many to show that the server has failed.
	d.queued, d.rests, d.failing, d.tries = true, true, false, -eagerHellos
	d.againAt = now.Add(min(time.Duration(binary.BigEndian.Uint16(fields))*time.Millisecond, longestPause))
	if d.ticketUntil != 0 { // the server has not read the ticket
		d.ticketUntil = d.againAt.Add(ticketPatience)
	}
	c.endpoint.touch(&c.timer)
}

// claim returns that of the calls that wait. There must be one.
func (c *caller) claim(now mono.Time) claim {
	highest := slices.MaxFunc(c.calls, func(a, b *Call) int { return int(a.Priority) - int(b.Priority) })
	return claim{highest.Priority, now.Sub(c.calls[0].madeAt)}
}

// sendHello sends one copy or two. Single ones take turns at being a knock, until the server has shown that it knows those.
func (c *caller) sendHello(now mono.Time, copies int) {
	d, e := &c.dial, c.endpoint
	claim := c.claim(now)
	d.priority = claim.priority
	for i := range copies {
		packet := d.hello
		if knocks := d.queued || i == 1 || copies == 1 && d.tries%2 == 1; knocks && !e.serves() {
			packet = knockOf(c.server.Key, d.hello, claim)
		}
		e.config.Send(c.server.Addr, packet)
	}
}

// Queued reports whether a server has said that it is busy, and when to come back. It is alive then, and will get to the calls.
func (e *Endpoint) Queued(now mono.Time, server Server) bool {
	c := e.callers[server]
	return c != nil && c.dial.queued && len(c.calls) > 0 && now.Sub(c.calls[0].madeAt) < longestWait
}
