package rpc

import (
	"testing"
	"time"
)

func TestAFollowerHearsThatItsKeepersNoLongerLag(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	for _, k := range w.keepers {
		k.summons = Summons{Streams: true, Lags: true}
	}
	w.within(5, "the look", bob.look())
	if w.run(3*time.Second, nil); !bob.client.KeepersLag() {
		t.Fatal("Bob has not heard of the lag")
	}
	for _, k := range w.keepers {
		k.summons = Summons{}
		k.handler.TellWatchers(w.now)
	}
	if w.run(3*time.Second, nil); bob.client.KeepersLag() || !bob.client.Calm() {
		t.Errorf("to Bob the keepers lag: %v, and the channel is calm: %v", bob.client.KeepersLag(), bob.client.Calm())
	}
}

// The gap lies above the heads of Bob's last look, and under the top of his log.
func TestAFollowerThatReadsAtIntervalsFillsAGap(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob, eve := w.phone(), w.phone(), w.phone()
	w.within(5, "the look", bob.look())
	bob.client.SetInterval(time.Second)
	bob.client.PutOffDoubts(true)
	side, main := eve.write(3, 100), ann.write(60, 100)
	give(main, bob)
	give(side, ann)
	last := ann.write(1, 100)
	for _, k := range w.keepers {
		give(side, k)
		give(main, k)
		give(last, k)
	}
	if !w.run(30*time.Second, func() bool { return bob.Has(last[0].ID) }) {
		t.Errorf("Bob has %d of %d messages", len(bob.log), len(ann.log))
	}
}
