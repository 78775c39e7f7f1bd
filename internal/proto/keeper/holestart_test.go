package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// The photo is written after Bob's join. The keepers have passed it by the time that he first meets them, as on the word
// of a member that has trimmed it. They get it afterwards.
func TestAKeepersHoleIsNoPartOfANewcomersStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	welcome := ann.keep("welcome")
	w.run(time.Minute)
	bob := w.joinFromNow()
	w.run(time.Minute)
	ann.keep("as high as the photo")
	w.run(2 * time.Second)
	ann.phone.Node = nil
	photo := wire.NewSolo(ann.ID(), w.newNode().key, wire.Nonce{1}, []wire.ID{welcome}, []byte("photo"))
	for _, k := range w.keepers {
		log := must(folder.OnDisk(k.disk, wire.Direct{}, ann.ID()))
		log.AddSkipMarker(store.SkipMarker{Gaps: []wire.ID{photo.ID}, LateUnder: photo.ID.Height + 1})
		must(0, log.Flush())
		must(0, log.Close())
		k.start()
	}
	w.run(10 * time.Second)

	bob = bob.restartWith(w.list)
	w.within(10*time.Second, "the start", func() bool { return bob.Status().Floor > 0 })
	for _, k := range w.keepers {
		k.Channel(ann.ID()).TakeFromSibling(wire.Key{}, [][]byte{photo.Raw})
	}
	w.within(time.Minute, "the photo", func() bool { return bob.Bundle(photo.ID) != nil })
}
