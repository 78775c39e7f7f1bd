package replica

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Whatever a sibling asks or reports, a keeper goes on answering, and keeps its channel.
func FuzzPollsAndReports(f *testing.F) {
	channel, ids := wire.ChannelID{1}, []wire.ID{{Height: 1}}
	f.Add(poll{list: 1, wants: []Want{{channel, 0, ids}}, questions: []metadataMessage{{channel, []byte{1}}}}.append(),
		report{list: 1, rumours: make([]rumour, 3), entries: []entry{{channel: channel, heads: ids, metadata: 1}}, parcels: []parcel{{channel: channel, expired: ids}}}.append())
	f.Fuzz(func(t *testing.T, request, answer []byte) {
		w := newWorld(t, 1, 3)
		k, sibling := w.keepers[0], w.keepers[1]
		k.store(channel, ids...)
		w.run(time.Second)
		k.seats.Serve(w.now, sibling.Key, request)
		if r, ok := parseReport(answer); ok {
			for i := range r.parcels { // the mock host takes these on trust
				r.parcels[i].ticket, r.parcels[i].bundles = nil, nil
			}
			k.seats.takeReport(w.now, w.now, k.seats.peers[1], r)
		}
		w.run(time.Second)
		if _, ok := parseReport(k.seats.Serve(w.now, sibling.Key, poll{list: 1}.append())); !ok || len(k.released) > 0 {
			t.Fatalf("it answers a poll: %v; it has released %v", ok, k.released)
		}
	})
}
