package channelserver

import (
	"math/bits"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// What a keeper cannot take reaches a client only by a link. So the keeper names it for as long as a holder is likely to be awake.

const (
	// offerLife is a little over the longest time between a client's tries of one deposit.
	offerLife = 15 * time.Second
	// unkeptLife is how long one list of those IDs serves.
	unkeptLife = 250 * time.Millisecond
	// Up to about maxSummoned of the clients that come within rateLimitMemory are summoned for a need that they all share.
	maxSummoned, rateLimitMemory = 640, 20 * time.Second
)

// Summoner is what a keeper knows of the messages that it cannot take.
type Summoner interface {
	// Full reports whether the log takes no more, because of a quota or the disk.
	Full() bool
	// Unlogged returns the heads that neighbours have sent or named, and that are not in the log.
	Unlogged() []wire.ID
	// Nudge asks the neighbours to look.
	Nudge()
}

type summoning struct {
	// offers holds the latest deposits that came while the keeper took none.
	offers   []offer
	unkept   []wire.ID
	unkeptAt mono.Time
	looks    flow.Meter
}

type offer struct {
	id wire.ID
	at mono.Time
}

func (s backend) Offered(id wire.ID) {
	if !s.Full() {
		return
	}
	if !s.Had(id) {
		s.Nudge()
	}
	s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.id == id })
	if s.offers = append(s.offers[max(0, len(s.offers)+1-rpc.MaxUnkept):], offer{id, s.Now()}); len(s.unkept) == 0 {
		s.unkeptAt = 0
		s.Touch()
	}
}

// listUnkept returns the highest IDs that members have offered or named, and that the keeper has no room for.
func (s backend) listUnkept() []wire.ID {
	now := s.Now()
	if s.unkeptAt != 0 && now.Sub(s.unkeptAt) < unkeptLife {
		return s.unkept
	}
	if s.unkept, s.unkeptAt = nil, now; !s.Full() {
		return nil
	}
	ids := s.Unlogged()
	for _, o := range s.offers {
		if now.Sub(o.at) < offerLife {
			ids = append(ids, o.id)
		}
	}
	ids = slices.Compact(slices.SortedFunc(slices.Values(slices.DeleteFunc(ids, s.Had)), wire.ID.Compare))
	s.unkept = ids[max(0, len(ids)-rpc.MaxUnkept):]
	return s.unkept
}

// rateLimit is that of an rpc.Summons.
func (s backend) rateLimit() uint8 {
	return uint8(bits.Len(uint(s.looks.Count(s.Now(), rateLimitMemory) / maxSummoned)))
}
