package rpc

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
)

func TestAForgeryInABatchCostsOnlyItself(t *testing.T) {
	const pages, perPage = 4, 3
	channel, key := wire.ChannelID{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for forged := -1; forged < pages*perPage; forged++ {
		var jobs offload.Queue
		var want, got []wire.ID
		rejections := 0
		for page := range pages {
			var raws [][]byte
			for i := page * perPage; i < (page+1)*perPage; i++ {
				b := wire.NewSolo(channel, key, wire.Nonce{1}, nil, []byte{byte(i)})
				if raws = append(raws, slices.Clone(b.Raw)); i == forged {
					raws[len(raws)-1][len(b.Raw)-40] ^= 1 // in the signature
				} else {
					want = append(want, b.ID)
				}
			}
			Verify(0, &jobs, wire.Direct{}, channel, raws, func(wire.ID) bool { return true }, func(_ mono.Time, genuine []*wire.Bundle, rejected int) {
				for _, b := range genuine {
					got = append(got, b.ID)
				}
				rejections += rejected
			})
		}
		all := jobs.Take()
		all[0].Batch.RunWith([]offload.Batchable{all[1].Batch, all[2].Batch, all[3].Batch})
		for _, job := range all {
			job.Done(0)
		}
		if !slices.Equal(got, want) || rejections != pages*perPage-len(want) {
			t.Errorf("with bundle %d forged, %d passed and %d were rejected", forged, len(got), rejections)
		}
	}
}
