// Package spread passes new bundles on to neighbours that have not asked for them.
package spread

import (
	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/neighbour"
	"kestrel.example/skein/internal/piece"
	"kestrel.example/skein/internal/wire"
)

// maxPushed is the most pieces that a bundle may have and still be pushed. A larger one is announced.
const maxPushed = 5

// Gossip floods whole bundles.
type Gossip struct {
	links *neighbour.Set
}

// NewGossip returns the gossip of one channel.
func NewGossip(links *neighbour.Set) *Gossip { return &Gossip{links: links} }

// Relay passes a verified bundle to the neighbours that are not known to hold it.
func (g *Gossip) Relay(b *wire.Bundle, hop frame.Hop, holders neighbour.Mask) {
	shape := piece.Shape{Size: len(b.Raw)}
	for _, link := range g.links.All {
		switch {
		case holders.Has(link):
		case hop == frame.FarHop || shape.K() > maxPushed:
			link.Put(frame.Have{Hop: hop, Ref: b.ID.Ref()}.Append(g.links.Scratch()))
		default:
			g.push(link, b, hop, shape.K())
		}
	}
}

func (g *Gossip) push(link *neighbour.Link, b *wire.Bundle, hop frame.Hop, pieces int) {
	for index := range pieces {
		p := frame.Cut(&g.links.Cutter, b, false, index)
		link.PutPiece(frame.Push{Hop: hop, Piece: p}.Append(g.links.Scratch()), p)
		g.links.Counters.SpreadBytes += uint64(len(p.Data))
	}
}
