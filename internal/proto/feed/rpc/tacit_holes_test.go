package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

type holed struct {
	*node
	hole wire.ID
}

func (h holed) Holes() []wire.ID { return []wire.ID{h.hole} }

func TestAnOlderPhoneIsAskedForTheHoles(t *testing.T) {
	w := newWorld(t, 1)
	ann, k, hole := w.phone(), w.keepers[0], wire.ID{Height: 1}
	k.handler.backend = holed{k, hole}
	chain := ann.chain(2, 10)
	deposit := func(bundles []*wire.Bundle) (c receipt) {
		request := slip{id: chain[1].ID, wait: otherWay}.append(bundles)
		ann.client.call(w.now, 0, kindDeposit, request, func(_ mono.Time, _ standing, r *wire.Reader) { c = readReceipt(r, nil) })
		w.run(time.Second, nil)
		return c
	}
	if c := deposit(chain); c.had || !slices.Equal(c.lacks, []wire.ID{hole}) {
		t.Errorf("the first receipt is %+v", c)
	}
	if c := deposit(nil); !c.had {
		t.Errorf("a phone that has nothing to add gets %+v", c)
	}
	w.run(5*time.Second, nil)
	if c := deposit(nil); c.had {
		t.Error("its next wake is not asked")
	}
}
