package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

// hang lets time pass in which no channel is opened.
func (s *slowStart) hang(d time.Duration) {
	for range d / step {
		s.run(step, len(s.openings))
	}
}

func TestSiblingsGoOnBesideAKeeperWhoseOpeningHangs(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("old news")
	w.crowded()
	k := w.keepers[0].startSlowly()
	k.hang(time.Second)
	w.keepers[1].start()
	id := ann.send("news")
	if k.hang(8 * time.Second); !w.keepers[1].ready() || !ann.Kept(id) {
		t.Errorf("the message is not kept, or the restarted sibling waits: %+v", w.keepers[1].keeper.Status(w.now))
	}
	if fault := k.keeper.Status(w.now).DiskError; fault != "" {
		t.Errorf("after 9 s it says %q", fault)
	}
	if k.hang(2 * time.Second); !strings.Contains(k.keeper.Status(w.now).DiskError, "the disk does not answer") {
		t.Errorf("it does not blame its disk: %+v", k.keeper.Status(w.now))
	}
	if k.run(3*time.Second, 0); !k.ready() || k.keeper.Status(w.now).DiskError != "" || w.holders(1, id) != fleet.Seats {
		t.Errorf("it has not recovered with its disk: %+v", k.keeper.Status(w.now))
	}
}

// The message is on the first two keepers. The second goes back to an old disk, and the third has restarted.
func TestNoSiblingCountsOnAChannelWhoseOpeningHangs(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("old news")
	w.run(time.Second)
	old := w.keepers[1].disk.Clone()
	w.keepers[2].Node = nil
	id := ann.keep("news")
	ann.phone.Node, w.keepers[1].disk = nil, old
	k := w.keepers[0].startSlowly()
	w.keepers[1].start()
	w.keepers[2].start()
	k.hang(20 * time.Second)
	for _, sibling := range w.keepers[1:] {
		if _, view, _ := sibling.keeper.Seat(ann.ID()); view != (fleet.View{}) {
			t.Errorf("the keeper at %v counts without the message", sibling.addr)
		}
		if status := sibling.keeper.Status(w.now); status.Stuck > 0 || status.Waiting == 0 {
			t.Errorf("the keeper at %v does not say that it waits, or suspects a loss: %+v", sibling.addr, status)
		}
	}
	if k.run(3*time.Second, 0); w.holders(1, id) != fleet.Seats || !w.keepers[1].ready() {
		t.Errorf("%d keepers have the message, or one is not ready", w.holders(1, id))
	}
}
