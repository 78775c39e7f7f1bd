package keeper_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// spoil overwrites the bytes of a node's log from one offset to another, counted from the start of a bundle.
func (n *node) spoil(b *wire.Bundle, from, to int) {
	for _, name := range n.disk.Files() {
		file := must(n.disk.Open(name))
		content := make([]byte, file.Size())
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		must(file.ReadAt(content, 0))
		if at := bytes.Index(content, b.Raw); at >= 0 {
			must(file.WriteAt(bytes.Repeat([]byte("z"), to-from), int64(at+from)))
			return
		}
	}
	n.w.t.Fatal("no log has the bundle")
}

func TestADamagedFormerKeeperHandsOnAnOwnedChannel(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from, to int
		onlyCopy bool
	}{"in a body": {500, 508, false}, "over a whole record": {-60, 2000, false}, "in the only copy": {500, 508, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newOwnedWorld(t)
			former := w.keepers[2]
			held := former.Channel(w.mod.ID())
			spoilt := w.mod.keep(strings.Repeat("a", 2000))
			w.mod.keep("between")
			w.run(2 * time.Second)
			w.mod.phone.cutOff, former.cutOff = true, true
			lone := w.mod.send(strings.Repeat("b", 2000))
			w.run(time.Second)
			held.TakeFromSibling(wire.Key{}, [][]byte{w.mod.Bundle(lone).Raw})
			if w.run(2 * time.Second); c.onlyCopy {
				spoilt = lone
			}
			former.spoil(held.Bundle(spoilt), c.from, c.to)
			w.mod.phone.Node, former.Node, former.cutOff = nil, nil, false
			w.replaceLast()
			if former.start(); c.onlyCopy {
				if w.run(2 * time.Minute); len(former.Channels()) == 0 {
					t.Error("it has deleted the last trace of a message")
				}
				return
			}
			w.within(2*time.Minute, "the handing on", func() bool { return len(former.Channels()) == 0 })
			if count := w.ownedHolders(lone); count < fleet.Quorum {
				t.Errorf("at its deletion, %d keepers have what only the former one had", count)
			}
		})
	}
}
