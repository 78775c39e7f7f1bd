package engine

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/fetch"
	"kestrel.example/skein/internal/proto/pace"
)

// Under its horizon a member cannot tell by an ID whether it has had a bundle. It fetches the bundle, and goes by
// its authors' heights: what is higher than all that it has forgotten of them is new.

const (
	// maxRelics is how many old bundles are kept for neighbours to look at.
	maxRelics = 16
	// relicFanOut is how many neighbours hear of one: enough for nearly every member to hear through loss.
	relicFanOut = 8
)

// Append logs b, as far as it is certainly new. What the member may have had before it forgot is left out
// and reported, so that nothing comes twice and nothing is dropped in silence.
func (h *history) Append(b *wire.Bundle) error {
	c := (*Channel)(h)
	if b.Contents.Low >= c.store.Horizon() {
		return c.store.Append(b)
	}
	if c.store.Old(b) {
		return c.passOld(b)
	}
	if err := c.skip(c.store.Unclassified(b)...); err != nil {
		return err
	}
	return c.store.Append(b)
}

// passOld counts a bundle of forgotten history as delivered. A message is reported, since its author's folder
// may have been restored. A packed bundle is certainly old, and is reported only if it lies in a gap.
func (c *Channel) passOld(b *wire.Bundle) error {
	inGap := b.ID.Height < c.store.WholeFrom() && c.store.Skipped() > 0 && (c.settings.Start == nil || c.settings.Start.Height < c.store.WholeFrom())
	if b.Solo() || inGap {
		if err := c.skip(b.ID); err != nil {
			return err
		}
	}
	defer c.settled()
	return c.store.Pass(append(slices.Clone(b.Contents.Messages), b.ID), false)
}

// forgoes reports whether a bundle that has arrived is part of forgotten history, and then releases what
// waited for it. Its own cites are not followed, unless it is a message that a new one cites: its author may have
// been restored, and what it follows may then be new too.
func (c *Channel) forgoes(a *fetch.Arrival) bool {
	b := a.Bundle
	if b.ID.Height >= c.store.Horizon() || !c.store.Old(b) {
		return false
	}
	if b.Solo() && c.citedByNew(b.ID) && slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return !c.store.Has(id) }) {
		return false
	}
	if c.retryLaterIf(errors.Join(c.graph.Deliver(b), c.graph.Retry())); !a.History {
		c.passOn(b, c.server.Obtained(c.now(), b, a.Holders))
	}
	return true
}

func (c *Channel) citedByNew(id wire.ID) bool {
	if !c.graph.Awaits(id) {
		return false
	}
	citer := c.graph.Parked(c.graph.Waiter(id).Of)
	return citer != nil && !c.store.Old(citer)
}

// passOn keeps an old bundle for a while and announces it. Something new cites it, so every neighbour with as
// short a memory must see it too, and the nearest member that keeps everything may be far away.
func (c *Channel) passOn(b *wire.Bundle, holders []*mesh.Peer) {
	c.relics = append(c.relics[max(0, len(c.relics)+1-maxRelics):], b)
	peers, have := c.peers(), frame.Have{Hop: frame.FarHop, ID: b.ID}.Append(nil)
	for _, i := range c.node.rand.Perm(len(peers))[:min(len(peers), relicFanOut)] {
		if !slices.Contains(holders, peers[i]) {
			c.out().Send(c.now(), peers[i], pace.Terms{Class: pace.Relay, Life: time.Second}, have)
		}
	}
}

// relic returns an old bundle that was seen lately, or nil.
func (c *Channel) relic(id wire.ID) *wire.Bundle {
	if at := slices.IndexFunc(c.relics, func(b *wire.Bundle) bool { return b.ID == id }); at >= 0 {
		return c.relics[at]
	}
	return nil
}

// aboveHorizon removes from a neighbour's offer of history what this member may have had. Whatever is new among
// that will be cited.
func (c *Channel) aboveHorizon(offer frame.Offer) frame.Offer {
	offer.IDs = slices.DeleteFunc(offer.IDs, func(id wire.ID) bool { return id.Height < c.store.Horizon() })
	return offer
}

// worthFetching returns a neighbour's heads, unless it has not come as far as this member's horizon. Then they
// are nearly all history, and what is new among them will be cited.
func (c *Channel) worthFetching(heads []wire.ID, top uint64) []wire.ID {
	if top+1 < c.store.Horizon() {
		return nil
	}
	return heads
}

// skip records for good that messages will never be delivered here, and tells the app.
func (c *Channel) skip(ids ...wire.ID) error {
	if len(ids) == 0 {
		return nil
	}
	if err := c.store.Pass(ids, true); err != nil {
		return err
	}
	for _, id := range ids {
		c.emit(Event{Kind: Skipped, ID: id})
	}
	c.settled()
	return nil
}
