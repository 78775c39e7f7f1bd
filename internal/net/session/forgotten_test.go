package session

import (
	"testing"
	"time"
)

// afterOutage returns a network whose server has just welcomed the phone, after it was down for a time.
func afterOutage(t *testing.T, down time.Duration) (n *network, answered *bool) {
	n, answered = newNetwork(t, 1, access{mbit: 10}, 1, 1), new(bool)
	n.drop = func(int, []byte) bool { return true }
	n.ask(0, 10, func(time.Duration) { *answered = true }).Early = 0
	n.run(down, nil)
	n.drop = nil
	n.run(time.Minute, func() bool { return n.nodes[0].Connected(n.server(0)) })
	return n, answered
}

// The server is replaced by one that remembers nothing, which is also what a packet meets at another front.
func TestASessionThatItsServerLacksIsSoonReplacedEvenAfterAnOutage(t *testing.T) {
	for _, down := range []time.Duration{2 * time.Second, 8 * time.Second, 30 * time.Second} {
		n, answered := afterOutage(t, down)
		n.start(1)
		if took := n.run(time.Minute, func() bool { return *answered }); took > 2*time.Second {
			t.Errorf("after %v of outage, a session that was lost at its welcome costs %v", down, took)
		}
		n.start(1)
		*answered = false
		n.ask(0, 10, func(time.Duration) { *answered = true }).Urgent = false
		if took := n.run(time.Minute, func() bool { return *answered }); took > 2*time.Second {
			t.Errorf("after %v of outage, a session that was lost later costs %v", down, took)
		}
	}
}

func TestASlowServerThatHasTheSessionMakesNoSecondHandshake(t *testing.T) {
	n, answered := afterOutage(t, 8*time.Second)
	n.drop = func(_ int, packet []byte) bool { return packet[0] == kindToServer }
	n.run(6*time.Second, nil)
	n.drop = nil
	n.run(time.Minute, func() bool { return *answered })
	if handshakes := n.nodes[1].Load().Handshakes; !*answered || handshakes != 1 {
		t.Errorf("answered: %v, after %d handshakes", *answered, handshakes)
	}
}
