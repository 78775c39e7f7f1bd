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
	// A node takes all its servers for busy until busyMemory after the last pause that one has asked for. A crowd that overloads one keeper
	// overloads the others too, and most of them cannot even say so at first.
	busyMemory = 10 * time.Second
	// A session then ends only after busySlack times the usual silence, since the next one would have to wait in line.
	busySlack = 4
	// A server that has answered knocks may be replaced by an older one, which drops them. So a plain hello goes along with this try after a pause.
	plainTry = 3
	// A caller that has waited for longestWait no longer trusts that its turn will come.
	longestWait = 3 * time.Minute
)

// Claim is a caller's word on who waits for it, and since when.
type Claim struct {
	Priority Priority
	Age      time.Duration
}

func tagOf(server wire.Key, kind byte, hello, fields []byte) []byte {
	mac := hmac.New(sha256.New, server[:])
	mac.Write(slices.Concat([]byte("skein/5 knock"), []byte{kind}, hello[1:1+ephemeralSize], fields))
	return mac.Sum(nil)[:tagSize]
}

func knockOf(server wire.Key, hello []byte, c Claim) []byte {
	fields := binary.BigEndian.AppendUint16([]byte{hello[0], byte(c.Priority)}, uint16(min(c.Age/ageUnit, math.MaxUint16)))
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
	if e.admission.exempts(hello) || e.room(now, hello) == 1 || !hmac.Equal(tag, tagOf(e.self.key, kindKnock, hello, fields)) {
		e.receiveHello(now, from, hello, nil)
		return
	}
	e.receiveHello(now, from, hello, &Claim{min(Priority(fields[1]), Sending), time.Duration(binary.BigEndian.Uint16(fields[2:])) * ageUnit})
}

// sayBusy tells the caller of a knock when to come back.
func (e *Endpoint) sayBusy(now mono.Time, to netip.AddrPort, hello []byte, c Claim) {
	chance := float64(hello[len(hello)-1]+byte(c.Age/ageUnit)*97) / 256 // a hello ends in a tag, and may come several times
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
	d.understood, d.rests, d.failing, d.tries, d.silences = true, true, false, 0, 0
	d.againAt = now.Add(min(time.Duration(binary.BigEndian.Uint16(fields))*time.Millisecond, longestPause))
	if d.ticketUntil != 0 { // the server has not read the ticket
		d.ticketUntil = d.againAt.Add(ticketPatience)
	}
	e := c.endpoint
	e.busyUntil = max(e.busyUntil, d.againAt.Add(busyMemory))
	for _, other := range e.callers {
		other.dial.failing = other.dial.failing && !other.waitsInLine(now)
	}
	e.touch(&c.timer)
}

// waitsInLine reports whether the caller takes its server's silence for overload. One that brings a message does not,
// since its author may have to turn to the neighbours.
func (c *caller) waitsInLine(now mono.Time) bool {
	if c.stream != nil || len(c.calls) == 0 || now >= c.endpoint.busyUntil {
		return false
	}
	claim := c.claim(now)
	return claim.Priority < Sending && claim.Age < longestWait
}

// knockPatiently is greet's end for a caller that waits in line. Its pauses double, and no silence makes its server fail.
func (c *caller) knockPatiently(now mono.Time) {
	d := &c.dial
	d.silences++
	wait := min((timeoutFor(c.endpoint.trip)+2*c.endpoint.stall)<<min(d.silences+1, 10), longestPause)
	c.sendHello(now, d.understood && d.silences <= eagerHellos || d.silences%2 == 1)
	if d.understood && d.silences == plainTry {
		c.sendHello(now, false)
	}
	d.sentAt, d.againAt = now, now.Add(c.jittered(wait, d.silences))
}

// claim returns that of the calls that wait. There must be one.
func (c *caller) claim(now mono.Time) Claim {
	highest := slices.MaxFunc(c.calls, func(a, b *Call) int { return int(a.Priority) - int(b.Priority) })
	return Claim{highest.Priority, now.Sub(c.calls[0].madeAt)}
}

// sendHello sends one copy. A keeper does not knock at its siblings.
func (c *caller) sendHello(now mono.Time, knocks bool) {
	d, e, claim := &c.dial, c.endpoint, c.claim(now)
	switch d.priority = claim.Priority; {
	case d.state == nil:
	case knocks && !e.serves():
		e.config.Send(c.server.Addr, knockOf(c.server.Key, d.hello, claim))
	default:
		e.config.Send(c.server.Addr, d.hello)
	}
}

// Queued reports whether the calls to a server wait for their turn: it is strained, or it or another has said that it is busy.
func (e *Endpoint) Queued(now mono.Time, server Server) bool {
	c := e.callers[server]
	return c != nil && (c.waitsInLine(now) || c.stream != nil && c.stream.peerStrained && now.Sub(c.stream.heardAt) < busyMemory)
}

// IsBusy reports whether a packet is a server's word that it is busy.
func IsBusy(packet []byte) bool { return len(packet) == busySize && packet[0] == kindBusy }
