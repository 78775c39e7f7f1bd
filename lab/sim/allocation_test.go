package sim

import (
	"bytes"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// Most packets of a busy channel are copies and summaries, which must cost no memory. A new bundle does.
func TestPacketsThatBringNothingNewAllocateNothing(t *testing.T) {
	// This is the only test here that is not parallel: the count of allocations covers the whole process.
	s := newStory(t, setting{noLoss: true})
	ann, _ := s.pair()
	r := s.rogue()
	held := r.write(100)
	r.push(held, r.tellAll)
	ann.hears(time.Second, held.ID)

	var packets [][]byte
	r.keep = func(packet []byte) { packets = append(packets, bytes.Clone(packet)) }
	for name, frames := range map[string][]byte{
		"push":         frame.Push{Piece: frame.Cut(&r.cutter, held, false, 0)}.Append(nil),
		"lone message": frame.Lone{Piece: frame.Cut(&r.cutter, held, false, 0)}.Append(nil),
		"stripe":       r.stripe(held.ID, len(held.Raw)),
		"announcement": frame.Have{ID: held.ID}.Append(nil),
		"order":        frame.Order{Stripes: 1}.Append(nil),
		"summary":      (&frame.Summary{Top: 1, Heads: []wire.ID{held.ID}}).Append(nil),
	} {
		const runs = 100
		for _, peer := range r.group.Peers() {
			for i := 0; peer.Key == ann.node.Key() && i <= runs; i++ {
				r.group.Send(r.clock, peer, frames)
			}
		}
		allocations := testing.AllocsPerRun(runs, func() {
			ann.node.Receive(ann.clock, r.socketAddr(), packets[0])
			packets = packets[1:]
		})
		if allocations > 0 {
			t.Errorf("a %s takes %v allocations", name, allocations)
		}
	}
}
