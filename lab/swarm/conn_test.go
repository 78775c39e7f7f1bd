package swarm

import (
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/rawudp"
)

// A full socket takes no more packets, so none would end a wait for the next. Keepers went deaf that way on real machines.
func TestANodeThatEmptiesItsFullQueueReadsItsSocketBeforeItWaits(t *testing.T) {
	loopback, dir := netip.MustParseAddr("127.0.0.1"), t.TempDir()
	socket, port, err := rawudp.Listen(netip.AddrPortFrom(loopback, 0))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	w, err := newWorld(setup{
		Nodes: 1, Zero: time.Now(), Link: impair.Profile{Delay: time.Minute, Uplink: 1e9, Downlink: 1e9}, Channels: make([]Channel, 1),
		Dir: filepath.Join(dir, "disk"), Record: filepath.Join(dir, "app"), Meter: filepath.Join(dir, "meter"),
	}, plan.NewHistory(1, nil), socket)
	if err != nil {
		t.Fatal(err)
	}
	defer w.conn.Close()
	for range maxParcels {
		w.conn.queue = append(w.conn.queue, &parcel{passed: true})
	}
	if err := w.conn.socket.Send(make([]byte, headerSize), netip.AddrPortFrom(loopback, port)); err != nil {
		t.Fatal(err)
	}
	for p, _, _ := w.conn.arrived(); p != nil; p, _, _ = w.conn.arrived() {
		time.Sleep(time.Microsecond) // some systems deliver on loopback after the call has returned
	}
	if len(w.conn.queue) != 1 {
		t.Errorf("the node waits with %d packets on their way, and should have taken the one in its socket", len(w.conn.queue))
	}
}
