package sim

import (
	"math/rand/v2"
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/proto/engine"
)

// introducerProgram drives an introducer.Server.
type introducerProgram struct {
	*host
	entropy *rand.ChaCha8
	server  *introducer.Server
	cargo   []engine.Cargo // of the packet that it may be relaying
}

func (i *introducerProgram) start() {
	i.server, i.program = introducer.New(i.clock, i.entropy, i), i
}

// Packet is the server's output.
func (i *introducerProgram) Packet(to netip.AddrPort, data []byte) { i.send(to, data, i.cargo) }

func (i *introducerProgram) deadline() mono.Time { return i.server.Deadline() }

func (i *introducerProgram) step() { i.server.Tick(i.clock) }

func (i *introducerProgram) receive(p arrival) {
	i.cargo = p.cargo
	i.server.Receive(i.clock, p.from, p.data[:p.size])
	i.cargo = nil
}
