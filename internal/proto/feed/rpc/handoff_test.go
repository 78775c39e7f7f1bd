package rpc

import (
	"testing"
	"time"
)

func TestALookFromAnOutageIsLeftToTheMeshForAWhile(t *testing.T) {
	for _, syncs := range []bool{false, true} {
		w := newWorld(t, 1)
		p := w.phone()
		news := w.keepers[0].chain(1, 100)
		give(news, w.keepers...)
		for _, k := range w.keepers {
			k.dead = true
		}
		p.client.SetStreamed(true)
		ended := p.look()
		w.run(5*time.Second, nil)
		for _, k := range w.keepers {
			k.dead = false
		}
		w.within(100, "the keepers' answers", func() bool { return ended() || p.client.rounds[0].answered() })
		if w.run(5*time.Second, ended) {
			t.Fatal("the member has read from its keepers")
		}
		if syncs {
			w.within(5, "a new look", p.look())
		} else if !w.run(crowdPatience, ended) {
			t.Error("it waits for its neighbours for ever")
		}
	}
}
