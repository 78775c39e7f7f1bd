package session

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

func TestACallerWhosePortHasChangedSoonDialsAgainEvenAfterAnOutage(t *testing.T) {
	n, answered := afterOutage(t, 8*time.Second)
	n.run(time.Second, nil)
	*answered = false
	n.ask(0, 10, func(time.Duration) { *answered = true }).Urgent = false
	if took := n.runFromAnotherPort(answered); took > 2*time.Second {
		t.Errorf("the answer takes %v", took)
	}
}

func TestACallerWhosePortChangesAtItsWelcomeSoonDialsAgain(t *testing.T) {
	n, answered := afterOutage(t, 8*time.Second)
	n.events = nil // its first packets from the old port are lost
	took := n.runFromAnotherPort(answered)
	if unmet.Bound(t, took <= 2*time.Second, "the answer takes %v", took); !*answered {
		t.Error("no answer comes")
	}
}

// runFromAnotherPort moves the phone, and returns how long it then waits for an answer.
func (n *network) runFromAnotherPort(answered *bool) time.Duration {
	phone, server, moved := n.nodes[0], n.nodes[1], addrOf(99)
	phone.config.Send = func(_ netip.AddrPort, packet []byte) {
		packet = slices.Clone(packet)
		n.carry(&n.up, len(packet), func() { server.Receive(n.now, moved, packet) })
	}
	server.config.Send = func(to netip.AddrPort, packet []byte) {
		if to == moved {
			n.send(1, 0, slices.Clone(packet))
		}
	}
	return n.run(time.Minute, func() bool { return *answered })
}

func TestAHelloThatIsReplayedFromElsewhereEndsNoSessionAndAmplifiesNothing(t *testing.T) {
	n, _ := afterOutage(t, 0)
	n.run(time.Second, nil)
	hello, server, sent := n.nodes[0].callers[n.server(0)].opening.hello, n.nodes[1], 0
	server.config.Send = func(_ netip.AddrPort, packet []byte) { sent += len(packet) }
	server.Receive(n.now, addrOf(99), slices.Clone(hello))
	if server.Flush(n.now); sent > len(hello) || server.Guests() != 1 || server.Load().Handshakes != 1 {
		t.Errorf("a hello of %d bytes gets %d, and leaves %+v", len(hello), sent, server.Load())
	}
}
