package rpc

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// handlerHalves and keeperHalves bound the memory of one halves, for one channel and for all.
const handlerHalves, keeperHalves = 4 << 20, 32 << 20

// halves holds the bundles that are reaching a keeper in parts. The first has gone longest without one, and is the first to make room.
type halves []half

// half is the start of a bundle. No other client's parts can spoil it.
type half struct {
	channel wire.ChannelID
	from    wire.Key
	id      wire.ID
	had     []byte
	at      mono.Time
}

// take returns the bundle's bytes so far, and forgets it if those are all.
func (h *halves) take(now mono.Time, channel wire.ChannelID, from wire.Key, next part) []byte {
	var had []byte
	if at := slices.IndexFunc(*h, func(old half) bool { return old.id == next.id && old.from == from && old.channel == channel }); at >= 0 {
		had = (*h)[at].had
		*h = slices.Delete(*h, at, at+1)
	}
	if had = next.after(had); len(had) == 0 || len(had) == next.length {
		return had
	}
	*h = append(*h, half{channel, from, next.id, had, now})
	slices.Reverse(*h)
	ofHandler, ofAll := 0, 0
	*h = slices.DeleteFunc(*h, func(old half) bool {
		size := max(len(old.had), longBundle)
		if old.channel == channel {
			if ofHandler += size; ofHandler > handlerHalves {
				return true
			}
		}
		ofAll += size
		return ofAll > keeperHalves
	})
	slices.Reverse(*h)
	return had
}

// latest returns how far the bundle has come of which a client has last sent a part.
func (h *halves) latest(channel wire.ChannelID, from wire.Key) bookmark {
	for _, old := range slices.Backward(*h) {
		if old.from == from && old.channel == channel {
			return bookmark{old.id, len(old.had)}
		}
	}
	return bookmark{}
}

func (h *halves) expire(over func(since mono.Time) bool) {
	for len(*h) > 0 && over((*h)[0].at) {
		(*h)[0], *h = half{}, (*h)[1:]
	}
}
