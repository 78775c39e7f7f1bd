package rpc

import (
	"testing"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

func TestAPhoneNamesTheKeepersWhenItHasToAskAgain(t *testing.T) {
	w, peers := newWorld(t, 1), []*mesh.Peer{mesh.NewPeer(0, trip)}
	var h Announcer
	var out pacetest.Sender
	var sizes []int
	h.Tell(w.now)
	for range 2 {
		h.Tick(h.Deadline(), &out, peers, w.list, channel)
		sizes = append(sizes, len(out.Take()[0].Data))
	}
	if keys := len(w.list.Seats(channel)) * len(w.list.Fleet); sizes[1] < sizes[0]+keys {
		t.Errorf("the two frames have %v bytes, and only the second should name the keepers", sizes)
	}
}
