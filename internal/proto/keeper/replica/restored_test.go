package replica

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// B and C keep something while A is cut off, and C is then put back from an older copy. A ban would be missed like that message.
func TestASiblingThatIsCopyingFromTheThirdInformsNobodyAlone(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	snapshot, kept := c.clone(), wire.ID{Height: 2}
	w.sever(a, b, true)
	w.sever(a, c, true)
	b.store(room, kept)
	c.store(room, kept)
	w.run(lease + time.Second)
	c.disk, w.stalled = snapshot, true
	c.start()
	w.sever(a, c, false)
	for i := range 60 {
		w.stalled = i < 30
		if w.run(100 * time.Millisecond); !c.Has(room, kept) && (a.seats.Informed(w.now, room) || a.seats.KeepsUp(w.now, room)) {
			t.Fatalf("after %d00 ms it goes by the word of a sibling that lacks what was kept", i+1)
		}
	}
	if !a.Has(room, kept) || !a.seats.Informed(w.now, room) || !a.seats.KeepsUp(w.now, room) {
		t.Error("it does not recover")
	}
}
