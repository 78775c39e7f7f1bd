package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// An answer follows its question only if the member has had that. Under its watermark it cannot tell by the ID, so it asks
// neighbours, whose memory may be longer. If none of them can tell either, the answer is refused.

const (
	// The oldest inquiryLinks neighbours are asked every inquiryPause, for up to inquiryTime.
	inquiryLinks, inquiryPause, inquiryTime = 8, 200 * time.Millisecond, 3 * time.Second
	// heldTime is the limit once a neighbour holds the ID, which is then fetched. It is asked again after fetchPause.
	heldTime, fetchPause = 2 * inquiryTime, time.Second
	// inquiryLife is how long an outcome stands. It outlasts the other inquiries of the same message, and the fetch that it began.
	inquiryLife = 2 * heldTime
	// MaxInquiries bounds the IDs that are asked about at once, and maxRemembered those whose inquiry is kept.
	MaxInquiries, maxRemembered = 256, 4096
)

// Recall is what an inquiry has shown of an ID.
type Recall uint8

const (
	// Asking means that answers are awaited.
	Asking Recall = iota
	// Recalled means that the ID is old history, which the member has had.
	Recalled
	// Forgotten means that no neighbour can tell.
	Forgotten
	// Denied means that a neighbour has come past all that the member has forgotten, and certainly without the ID.
	// Or it has come, and the member has not had it before.
	Denied
)

type inquiry struct {
	id           wire.ID
	since, askAt mono.Time
	answered     []*mesh.Peer
	watermark    uint64
	// held is true if a neighbour has said that it holds the ID, and came if it has arrived since.
	held, came, denied bool
	outcome            Recall
}

// open reports whether answers are still waited for.
func (q *inquiry) open(now mono.Time) bool {
	age := now.Sub(q.since)
	return q.outcome == Asking && (age < inquiryTime || q.held && age < heldTime)
}

// Inquire says what is known of an ID under the member's watermark. The caller repeats it while that is Asking.
func (h *History) Inquire(now mono.Time, id wire.ID, watermark uint64) Recall {
	h.forgetInquiries(now)
	q := h.inquiryOf(id)
	if q == nil {
		if len(h.member.Peers()) == 0 {
			return Forgotten
		}
		if h.openInquiries(now) >= MaxInquiries {
			return Asking
		}
		q = &inquiry{id: id, since: now, watermark: watermark}
		h.inquiries = append(h.inquiries[max(0, len(h.inquiries)+1-maxRemembered):], q)
	}
	if q.outcome != Asking {
		return q.outcome
	}
	peers := h.member.Peers()
	silent := slices.DeleteFunc(slices.Clone(peers[:min(len(peers), inquiryLinks)]), func(p *mesh.Peer) bool { return slices.Contains(q.answered, p) })
	switch {
	case len(silent) > 0 && q.open(now):
		if q.askAt <= now {
			q.askAt = now.Add(inquiryPause)
			for _, p := range silent {
				h.searcher.Ask(now, p, id)
			}
		}
		return Asking
	case q.denied || q.came:
		q.outcome = Denied
	case q.held: // a slow fetch shows nothing, so the next call begins again
		h.inquiries = slices.DeleteFunc(h.inquiries, func(other *inquiry) bool { return other == q })
	default:
		q.outcome = Forgotten
	}
	return q.outcome
}

func (h *History) forgetInquiries(now mono.Time) {
	for len(h.inquiries) > 0 && now.Sub(h.inquiries[0].since) > inquiryLife {
		h.inquiries = h.inquiries[1:]
	}
}

func (h *History) openInquiries(now mono.Time) (count int) {
	for _, q := range h.inquiries {
		if q.open(now) {
			count++
		}
	}
	return count
}

func (h *History) inquiryOf(id wire.ID) *inquiry {
	if at := slices.IndexFunc(h.inquiries, func(q *inquiry) bool { return q.id == id }); at >= 0 {
		return h.inquiries[at]
	}
	return nil
}

// takeRecall takes a neighbour's word. What a neighbour holds may have only just come, so the member fetches it, and goes
// by its own cut. That neighbour is asked again meanwhile, since the fetch may fail.
func (h *History) takeRecall(now mono.Time, from *mesh.Peer, said frame.Search) {
	q := h.inquiryOf(said.ID)
	if q == nil || q.outcome != Asking || slices.Contains(q.answered, from) {
		return
	}
	switch {
	case said.Claim != nil && said.Claim.Hops == 0:
		q.held, q.askAt, h.Offers = true, now.Add(fetchPause), append(h.Offers, Offer{from, said.ID})
		return
	case said.Stance == frame.Forgot && !h.member.Synced(): // it may have come and gone while this member was away
		return
	case said.Stance == frame.Forgot:
		q.outcome = Recalled
	case said.Stance == frame.NeverHad || said.Stance == frame.Insists || said.Stance == frame.Passed:
		q.denied = q.denied || h.neighbours.At(from).top+1 >= q.watermark
	}
	q.answered = append(q.answered, from)
}

func (q *inquiry) concerns(b *wire.Bundle) bool {
	return b.ID == q.id || b.Contents.MayHold(q.id) && b.Find(q.id) != nil
}

// Arrived takes every bundle that comes, whatever becomes of it.
func (h *History) Arrived(now mono.Time, b *wire.Bundle) {
	h.forgetInquiries(now)
	for _, q := range h.inquiries {
		q.came = q.came || q.concerns(b)
	}
}

// Recognised takes a bundle that the member's own cut covers, and reports whether an inquiry may have fetched it. One
// that is settled counts too, since several may fetch the same bundle.
func (h *History) Recognised(now mono.Time, b *wire.Bundle) (fetched bool) {
	h.forgetInquiries(now)
	for _, q := range h.inquiries {
		if q.concerns(b) {
			q.outcome, fetched = Recalled, true
		}
	}
	return fetched
}
