// Package spread passes new bundles on to neighbours that have not asked for them.
//
// In a quiet channel bundles travel whole: pushed to a few neighbours, and announced to a few more
// (gossip.go). In a busy one they travel as stripes (stripes.go), which members order from each other
// (orders.go). Neither has to reach everybody, since what is missed is fetched.
package spread

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// calmLinks is how many neighbours a member of a quiet channel has.
	calmLinks = 8
	// streamLinger is how long after the last striped bundle a channel counts as busy.
	streamLinger = 2 * time.Second
)

// Spreader spreads one channel's bundles.
type Spreader struct {
	links *neighbour.Set
	// rider may add frames to the packet that is being filled for a link.
	rider func(*neighbour.Link)

	gossiped      flow.Meter // bytes
	salt          uint64
	latest        [2]gossiped
	whole, stripe reachControl

	credit     credit
	recent     []relayed
	newest     int
	streamedAt mono.Time
	streamed   flow.Meter // bytes
	pulled     float64    // the share of striped bundles that took a request, smoothed

	supplies  neighbour.Table[supply]
	orderedAt mono.Time
	flags     frame.OrderFlags
	// Reserved says that this member may have to publish stripes, and keeps its upload for that.
	Reserved bool
}

// New returns the spreader of one channel.
func New(links *neighbour.Set, rider func(*neighbour.Link)) *Spreader {
	return &Spreader{links: links, rider: rider, salt: links.Rand.Uint64(), streamedAt: mono.LongAgo, orderedAt: mono.LongAgo}
}

// Streaming reports whether striped bundles are flowing.
func (s *Spreader) Streaming() bool { return s.StreamedWithin(streamLinger) }

// StreamedWithin reports whether a striped bundle has come within the last d.
func (s *Spreader) StreamedWithin(d time.Duration) bool { return s.links.Now.Sub(s.streamedAt) < d }

func (s *Spreader) send(link *neighbour.Link, encoded []byte, p frame.Piece) {
	link.PutPiece(encoded, p)
	s.links.Counters.SpreadBytes += uint64(len(p.Data))
}
