package keeper

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A keeper that has lost a seat leaves the channel like any member, over links. In an owned channel only listed keepers get links,
// because a link would also bring them new messages. So a keeper that is off the list hands the channel on in calls: see offer.go.
//
// It offers all its records and IDs to one of the channel's three keepers, and sends the bundles which that one wants. Such a walk
// is clean if the keeper wanted nothing and had all on disk. After clean walks at two keepers, the former keeper deletes the channel.

const (
	// maxHandovers is how many channels have a walk under way at once.
	maxHandovers = 16
	// offerTimeout ends a walk at a keeper that does not answer.
	offerTimeout = 20 * time.Second
	// The pause between walks grows from shortestPause to longestPause while they change nothing, as under a full quota.
	shortestPause, longestPause = time.Second, 10 * time.Minute
	// An offer names up to offerIDs, and carries about offerBytes of records or bundles.
	offerIDs, offerBytes = 256, 128 << 10
)

// handover is the state of one channel that is being handed on.
type handover struct {
	// successors holds the keepers at which a walk has been clean.
	successors []wire.Key
	// seat is that of the keeper for the next walk, which begins at nextAt.
	seat   int
	nextAt mono.Time
	pause  time.Duration
	// sent is how many bundles the last walk at each seat has sent.
	sent [fleet.Seats]int
	walk *walk
}

// walk goes through the records and the log once, at one keeper.
type walk struct {
	to fleet.Keeper
	// view is that of the first answer. Another shows a restart or a new list, after which earlier answers prove nothing.
	view fleet.View
	// records have yet to be sent. The log has yet to be offered from next on, and wanted holds the IDs whose bundles are to be sent.
	records [][]byte
	next    wire.ID
	wanted  []wire.ID
	sent    int
	// unsettled is true once a reply has not been settled.
	unsettled bool
	// cancel ends the call that was made at calledAt.
	cancel   func()
	calledAt mono.Time
}

// handOnAll begins and ends the walks of the channels that cannot leave over links.
func (k *Keeper) handOnAll(now mono.Time) {
	if k.seats.FormerList() == nil {
		return
	}
	var due []*kept
	running := 0
	for _, channel := range k.node.Channels() {
		c := k.channels[channel.ID()]
		if c == nil || c.Channel != channel {
			continue
		}
		h := &c.handover
		switch {
		case !c.owned || !c.Settings().Departing:
		case h.walk != nil && now.Sub(h.walk.calledAt) < offerTimeout:
			running++
		case h.walk != nil:
			k.endWalk(now, c, false)
		case h.nextAt <= now:
			due = append(due, c)
		}
	}
	for _, c := range due[:min(len(due), max(0, maxHandovers-running))] {
		k.beginWalk(now, c)
	}
}

func (h *handover) stop() {
	if h.walk != nil && h.walk.cancel != nil {
		h.walk.cancel()
	}
	h.walk = nil
}

func (k *Keeper) beginWalk(now mono.Time, c *kept) {
	h, seats := &c.handover, k.List().Seats(c.ID())
	if len(h.successors) >= fleet.Quorum {
		h.nextAt = now.Add(offerTimeout)
		k.node.Leave(now, c.ID(), func(error) {}) // the node reports a failing disk
		return
	}
	for slices.Contains(h.successors, seats[h.seat].Key) {
		h.seat = (h.seat + 1) % fleet.Seats
	}
	h.walk = &walk{to: seats[h.seat], records: c.Guard().StandingRecords()}
	k.sendOffer(now, c)
}

// endWalk turns to the next seat. It does so soon if this walk has come further than the last one at its seat.
func (k *Keeper) endWalk(now mono.Time, c *kept, complete bool) {
	h, w := &c.handover, c.handover.walk
	h.stop()
	h.pause = min(max(h.pause+h.pause/2, shortestPause), longestPause)
	if complete && w.sent == 0 && !w.unsettled {
		h.successors, h.pause = append(h.successors, w.to.Key), 0
	} else if complete && w.sent != h.sent[h.seat] {
		h.sent[h.seat], h.pause = w.sent, shortestPause
	}
	h.seat, h.nextAt = (h.seat+1)%fleet.Seats, now.Add(h.pause)
}

// sendOffer makes a walk's next call. The last one offers nothing.
func (k *Keeper) sendOffer(now mono.Time, c *kept) {
	w, o := c.handover.walk, offer{list: k.seats.FormerList(), channel: c.ID()}
	if w.view == (fleet.View{}) {
		o.ticket = c.Settings().Ticket
	}
	readable, last := true, false
	switch {
	case len(w.records) > 0:
		o.records, w.records = splitAtBytes(w.records)
	case len(w.wanted) > 0:
		w.fillWithBundles(&o, c)
	default:
		o.ids, readable = c.ListIDs(w.next, offerIDs)
		last = len(o.ids) == 0
	}
	if !readable {
		k.endWalk(now, c, false)
		return
	}
	if len(o.ids) > 0 {
		w.next = o.ids[len(o.ids)-1].Next()
		o.heads = slices.DeleteFunc(c.Hosted().LogHeads(), func(id wire.ID) bool { return !slices.Contains(o.ids, id) })
	}
	w.calledAt = now
	w.cancel = (*host)(k).Call(w.to, o.encode(), func(now mono.Time, answer []byte) {
		w.cancel = nil
		if k.channels[c.ID()] == c && c.handover.walk == w {
			k.takeReply(now, c, answer, last)
		}
	})
}

func (k *Keeper) takeReply(now mono.Time, c *kept, answer []byte, last bool) {
	w := c.handover.walk
	got, ok := parseReply(answer)
	if !ok || w.view != (fleet.View{}) && got.view != w.view {
		k.endWalk(now, c, false)
		return
	}
	w.view, w.wanted, w.unsettled = got.view, append(w.wanted, got.wanted...), w.unsettled || !got.settled
	if last {
		k.endWalk(now, c, true)
	} else {
		k.sendOffer(now, c)
	}
}

// fillWithBundles puts the next wanted bundles into an offer, with their authors' passes.
func (w *walk) fillWithBundles(o *offer, c *kept) {
	authors := map[wire.Key]bool{}
	for size := 0; size < offerBytes && len(w.wanted) > 0; w.wanted = w.wanted[1:] {
		w.sent++
		b := c.Bundle(w.wanted[0])
		if b == nil { // it has just expired, or is damaged. The next walk shows which.
			continue
		}
		o.bundles, size = append(o.bundles, b.Raw), size+len(b.Raw)
		for i := range b.Messages {
			if author := b.Messages[i].Author; !authors[author] {
				passes := c.Guard().Passes(author)
				authors[author], o.records, size = true, append(o.records, passes...), size+totalBytes(passes)
			}
		}
	}
}

// splitAtBytes takes at least one item, and further ones while they fit into offerBytes.
func splitAtBytes(items [][]byte) (first, rest [][]byte) {
	count, size := 1, len(items[0])
	for ; count < len(items) && size+len(items[count]) <= offerBytes; count++ {
		size += len(items[count])
	}
	return items[:count], items[count:]
}

func totalBytes(items [][]byte) (size int) {
	for _, item := range items {
		size += len(item)
	}
	return size
}
