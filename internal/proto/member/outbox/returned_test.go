package outbox_test

import (
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/outbox"
)

func TestAReturnedMessageIsStrandedWhileAllNeighboursRefuseIt(t *testing.T) {
	s, id := newScript(t, 2, 0), wire.ID{Height: 1}
	r := outbox.NewReturned(&s.out, s)
	r.Add(s.now, []wire.ID{id})
	for step, c := range []struct {
		slot     int
		skipped  bool
		stranded int
	}{{0, true, 0}, {1, true, 1}, {0, true, 1}, {1, false, 0}} {
		r.Up(s.now, s.peers) // it asks again
		r.Tick(s.now, s.peers, true)
		r.Receipt(s.now, s.peers[c.slot], frame.Receipt{ID: id, Skipped: c.skipped})
		if r.Tick(s.now, s.peers, true); r.Stranded() != c.stranded {
			t.Errorf("after answer %d, %d are stranded", step, r.Stranded())
		}
	}
}
