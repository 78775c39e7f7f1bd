package engine

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/fetch"
	"kestrel.example/skein/internal/proto/pace"
	"kestrel.example/skein/internal/store"
)

// Under its horizon a member cannot tell by an ID whether it has had a bundle. It fetches the bundle, and goes by
// its own cut: a message is new if it is higher, or dated later, than all that the member has trimmed of its chain.

const (
	// Up to maxRefetched trimmed bundles that were fetched again, of refetchedBytes in all, are kept for neighbours.
	maxRefetched, refetchedBytes = 256, 512 << 10
	// refetchedFanOut is how many neighbours hear of one: enough for nearly every member to hear through loss.
	refetchedFanOut = 8
	// longestRun is how many messages of one author are followed back into skipped history.
	longestRun = 256
)

// errWaiving refuses a bundle until a commit has stored the report of what it leaves out.
var errWaiving = errors.New("a gap is being stored")

// appendToLog logs b, or counts it as delivered if it was trimmed here. Whatever that may leave undelivered is
// reported first, so that nothing comes twice and nothing is dropped in silence.
func (c *Channel) appendToLog(b *wire.Bundle) error {
	if err := c.overQuota(b); err != nil {
		return err
	}
	if start := c.settings.Start; start != nil && b.Contents.Low < start.Height && c.store.WholeFrom() < start.Height {
		// The store has lost its record of the start, so any lower message may precede what the log has. A folder of
		// format 1 never had one: its log holds those messages, ahead of the app's first entry.
		w := store.Waiver{Start: start.Height}
		if start.Index == 0 || c.store.End().Index < start.Index {
			w.LateUnder = start.Height
		}
		return c.waiveFirst(w)
	}
	if b.Contents.Low >= c.store.FetchFrom() {
		return c.store.AppendExactly(b)
	}
	w := c.store.WaiverFor(b)
	if c.store.SkipsAncestors(b) {
		w.LateUnder = max(w.LateUnder, b.ID.Height)
	}
	if w.Marks() {
		if err := c.store.ReadFault(); err != nil { // what seems to be lacking may be here
			return err
		}
		return c.waiveFirst(w)
	}
	if !c.store.Old(b) {
		if err := c.store.AppendExactly(b); err != nil {
			return err
		}
	}
	c.store.Recognise(b)
	c.syncer.Changed(c.now())
	c.outbox.Committed(c.now(), c.peers())
	return nil
}

// waiveFirst has the next commit store w, and refuses a bundle until then.
func (c *Channel) waiveFirst(w store.Waiver) error {
	if !c.store.Waiving() {
		c.store.Waive(w)
	}
	return errWaiving
}

// arrivedOld takes a bundle that the member's own cut covers. Nearly always something cites or names it.
func (c *Channel) arrivedOld(a *fetch.Arrival) {
	awaited := c.graph.Awaits(a.Bundle.ID) || slices.ContainsFunc(a.Bundle.Contents.Messages, c.graph.Awaits)
	if c.history.Recognised(c.now(), a.Bundle) && !awaited { // it was fetched only to be looked at
		for _, id := range a.Bundle.Contents.Messages {
			c.fetcher.Drop(id)
		}
		return
	}
	if c.keepRefetched(a.Bundle); !a.History {
		c.announceRefetched(a.Bundle, c.server.Obtained(c.now(), a.Bundle, a.Holders))
	}
	c.retryLaterIf(c.graph.Add(a.Bundle, causal.Origin{Source: causal.Source(a.From.Slot), At: c.now()}))
}

// IgnoresCites reports whether b is part of history that the member does not wait for.
//
// A copy of a folder forks its chain, and the borrowed cut then also covers lone messages that are no part of its history. Their
// ancestors may be new. So a lone message's cites are followed, unless the cut names it exactly or its author's run has grown long.
// If it is only here because another author cites it, that must be a new message, and the cites worth following.
func (d *deliveries) IgnoresCites(b *wire.Bundle) bool {
	c := (*Channel)(d)
	if !c.store.InSkipped(b) {
		return false
	}
	if !b.Solo() || c.store.Old(b) || c.store.Waived().Cut.Names(&b.Messages[0]) {
		return true
	}
	for id, run := b.ID, 0; c.graph.Awaits(id); run++ {
		citer := c.graph.Parked(c.graph.Waiter(id).Of)
		byAuthor := slices.ContainsFunc(citer.Messages, func(m wire.Message) bool { return m.Chain() == b.Chain() && slices.Contains(m.Deps, id) })
		if !byAuthor || run == longestRun {
			return run == 0 && (c.store.InSkipped(citer) || !c.worthFollowing(b)) || byAuthor
		}
		id = citer.ID
	}
	return false
}

// worthFollowing reports whether to follow the cites of an old, lone message that a new one cites. Dates have told a copy's
// messages apart for as long as that is likely to matter. And the new one's author keeps only what it cites itself, so a neighbour must keep the rest.
func (c *Channel) worthFollowing(b *wire.Bundle) bool {
	gone := func(id wire.ID) bool { return !c.satisfied(id) && !c.history.NeighbourKeeps(id.Height) }
	return b.Messages[0].Date == 0 && !slices.ContainsFunc(b.Cites, gone)
}

// recalls reports whether the member's own cut covers m.
func (c *Channel) recalls(m *wire.Message) bool {
	return m.ID.Height < c.store.Horizon() && c.store.Old(m.Alone())
}

// keepRefetched keeps a trimmed bundle for a while. Something new cites it, so every neighbour with as short a memory
// must see it too. Its last holder may trim it as soon as this member has given a receipt.
func (c *Channel) keepRefetched(b *wire.Bundle) {
	c.refetched = append(c.refetched, b)
	from, room := len(c.refetched), refetchedBytes
	for ; from > max(0, len(c.refetched)-maxRefetched) && room > 0; from-- {
		room -= len(c.refetched[from-1].Raw)
	}
	c.refetched = slices.Delete(c.refetched, 0, from)
}

func (c *Channel) announceRefetched(b *wire.Bundle, holders []*mesh.Peer) {
	peers, have := c.peers(), frame.Have{Hop: frame.FarHop, ID: b.ID}.Append(nil)
	for _, i := range c.node.rand.Perm(len(peers))[:min(len(peers), refetchedFanOut)] {
		if !slices.Contains(holders, peers[i]) {
			c.queue.Send(c.now(), peers[i], pace.Terms{Class: pace.Relay, Life: time.Second}, have)
		}
	}
}

// findRefetched returns a trimmed bundle that was fetched again lately, or a message of one, or nil.
func (c *Channel) findRefetched(id wire.ID) *wire.Bundle {
	if at := slices.IndexFunc(c.refetched, func(b *wire.Bundle) bool { return b.ID == id }); at >= 0 {
		return c.refetched[at]
	}
	for _, b := range c.refetched {
		if m := b.Find(id); m != nil {
			return m.Alone()
		}
	}
	return nil
}

// withoutOld removes from a neighbour's offer of history what this member may have had, or has skipped. Whatever is new
// among that will be cited, or named as a head.
func (c *Channel) withoutOld(offer frame.Offer) frame.Offer {
	offer.IDs = slices.DeleteFunc(offer.IDs, func(id wire.ID) bool { return id.Height < c.store.FetchFrom() })
	return offer
}
