package rpc

import (
	"testing"
	"time"
)

func TestASwampedKeeperPutsOffBacklogsButNotShortNews(t *testing.T) {
	for waited, served := range map[time.Duration]int{100 * time.Millisecond: 2, time.Second: 1} {
		w := newWorld(t, 1)
		far, near := w.phone(), w.phone()
		backlog := far.chain(500, 2000)
		give(backlog, w.keepers...)
		give(backlog[:490], near)
		looks := []func() bool{far.look(), near.look()}
		for range 30 {
			for _, k := range w.keepers {
				k.allowance.Waited(w.now, waited)
			}
			w.run(trip, nil)
		}
		if !looks[1]() || looks[0]() != (served == 2) || served == 1 && far.logged > 0 {
			t.Errorf("while packets wait for %v, the long read has got %d bytes, and the short one has ended: %v", waited, far.logged, looks[1]())
		}
		w.within(20, "the long read, afterwards", looks[0])
	}
}
