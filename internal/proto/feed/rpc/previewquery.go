package rpc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
)

// A query gets one page of a preview, in up to four steps:
//
//  1. It asks all three keepers, and chooses one reply as its source (this file).
//  2. It verifies the page, and has a second keeper confirm that it has the same messages and heads (previewproof.go).
//  3. In an owned channel it fetches the records that two keepers have and it lacks (previewproof.go).
//  4. For a summary it checks the source's count against the member's log (previewcount.go).
//
// In a quiet channel two keepers name the same heads and records in the first step, so there is only one round trip.

// bodyWait is how long a summary waits for the one keeper that it has asked for the message, once the other two have answered.
const bodyWait = 450 * time.Millisecond

// ErrOldKeepers means that two of a channel's keepers do not know previews.
var ErrOldKeepers = errors.New("the keepers run an earlier release, which has no previews, skips or summaries")

var errPositionGone = fmt.Errorf("%w: the keeper that issued it is out of reach, or no longer has it, so preview the newest page again", store.ErrStalePosition)

// Previewer is a member as its queries see it.
type Previewer interface {
	// RecordSync returns nil in an open channel.
	RecordSync() RecordSync
	// VerifyPage calls done with the messages of some solo bundles, or with nil unless all are genuine.
	VerifyPage(raws [][]byte, done func(now mono.Time, genuine []*wire.Bundle))
	// NewCheck begins the check of a summary's count.
	NewCheck(asked preview.Request) *preview.Check
	// NewerList is that of a Member.
	NewerList(at fleet.Keeper)
}

// Query gets one page. It needs no Client, and works while the channel sleeps.
type Query struct {
	channelCaller
	member Previewer
	asked  preview.Request
	// shunned marks the keepers whose pages were forged, or which no other keeper has confirmed.
	shunned [fleet.Seats]bool
	*attempt
}

// attempt is the state that a query drops when it starts over.
type attempt struct {
	poll
	replies [fleet.Seats]*preview.Reply
	// paged is true for a keeper that is asked for the page, and not only for the state of its log.
	paged [fleet.Seats]bool
	// chooseAt is when the source is chosen without waiting for a further reply, or 0.
	chooseAt mono.Time
	// source is the seat whose reply is used, or -1.
	source int
	// check is nil until a summary has its source.
	check *preview.Check
	proving
	splitting
}

// NewQuery returns one that has made no call. With a Limit of 0 it only chooses a keeper, for Split.
func NewQuery(now mono.Time, config Config, list *fleet.List, member Previewer, asked preview.Request) *Query {
	q := &Query{channelCaller: newChannelCaller(config, list), member: member, asked: asked, attempt: &attempt{}}
	if !asked.Span.Positioned() {
		q.asked.Bytes = min(asked.Bytes, shortPage)
	}
	q.restart(now)
	return q
}

// Describe has the member add to the request what a summary must say of its log. It must precede the first Tick.
func (q *Query) Describe(add func(*preview.Request)) { add(&q.asked) }

// Cancel ends its calls.
func (q *Query) Cancel() { q.cancel(q.Sessions) }

// SetList starts over if the channel's keepers have changed.
func (q *Query) SetList(now mono.Time, list *fleet.List) {
	if keepers := list.Seats(q.channel); keepers != q.keepers {
		q.keepers, q.shunned = keepers, [fleet.Seats]bool{}
		q.restart(now)
	}
	q.list = list
}

func (q *Query) restart(now mono.Time) {
	q.Cancel()
	q.attempt = &attempt{poll: poll{since: now}, source: -1}
	for seat := range q.paged {
		// A hundred summaries must fit into few packets, so only one keeper sends each message.
		q.paged[seat] = q.asked.Limit > 0 && (q.asked.Span != preview.Summary || seat == int(q.Self[0]^q.channel[0])%fleet.Seats)
	}
	q.tickBy(now)
}

// shun starts over without the source. A position is good only at its own keeper, so that then fails.
func (q *Query) shun(now mono.Time) {
	if q.shunned[q.source] = true; !q.asked.Span.Positioned() && !slices.Contains(q.shunned[:], false) {
		q.shunned = [fleet.Seats]bool{}
	}
	q.restart(now)
}

// Tick returns the page once it may be shown, or an error. The query has then ended.
func (q *Query) Tick(now mono.Time) (page *preview.Reply, err error) {
	ready, err := q.choose(now)
	if ready {
		ready, err = q.prove(now)
	}
	if err == nil && q.source >= 0 {
		ready = q.checked(now) && ready
	}
	if ready {
		page, err = q.page()
	}
	if page != nil || err != nil {
		q.Cancel()
	}
	return page, err
}

// choose reports whether the query has its source's reply.
func (q *Query) choose(now mono.Time) (chosen bool, err error) {
	q.due = now.Add(checkEvery) // a keeper may stop answering
	if refusal := q.refusal(); refusal == fleet.NotUnderstood {
		return false, ErrOldKeepers
	} else if refusal != 0 {
		return false, refusal
	}
	if q.source >= 0 {
		return true, nil
	}
	switch {
	case q.asked.Span.Positioned() || q.asked.Span == preview.ByID:
		err = q.chooseHolder(now)
	default:
		q.chooseHighest(now)
	}
	if q.source >= 0 || err != nil {
		return err == nil, err
	}
	// Replies under different views do not count together, so those keepers are asked again.
	_, _, agreed := q.agreed(q.replied)
	disagree := !agreed && !q.asked.Span.Positioned() && len(q.seats(q.replied)) >= fleet.Quorum
	for seat := range q.voters {
		if (!q.replied(seat) || disagree) && q.voters[seat].ready(now, &q.channelCaller) {
			q.askPage(now, seat)
		}
	}
	return false, nil
}

func (q *Query) replied(seat int) bool { return q.replies[seat] != nil }

func (q *Query) seats(test func(seat int) bool) (seats []int) {
	for seat := range q.voters {
		if test(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// chooseHolder takes the keeper that has the position or the message.
func (q *Query) chooseHolder(now mono.Time) error {
	if holders := q.seats(func(seat int) bool { return q.replied(seat) && q.replies[seat].Found && !q.shunned[seat] }); len(holders) > 0 {
		q.setSource(now, holders[0])
		return nil
	}
	if q.asked.Span == preview.ByID {
		if _, _, lacked := q.agreed(func(seat int) bool { return q.replied(seat) && !q.replies[seat].Found }); lacked {
			return store.ErrNotInLog // a kept message is on one of any two keepers
		}
		return nil
	}
	awaited := q.seats(func(seat int) bool {
		refusal := q.voters[seat].refusal
		return !q.replied(seat) && !q.failing(seat) && (refusal == 0 || passing(refusal) && now.Sub(q.since) < patience)
	})
	if len(awaited) == 0 && len(q.seats(q.replied)) > 0 {
		return errPositionGone
	}
	return nil
}

// chooseHighest takes the keeper whose log has come furthest, once two have replied. The other may just have been down for an hour.
func (q *Query) chooseHighest(now mono.Time) {
	a, _, agreed := q.agreed(q.replied)
	if !agreed {
		return
	}
	best := -1
	for _, seat := range q.seats(q.replied) {
		if q.shunned[seat] || q.voters[seat].view != q.voters[a].view {
			continue
		}
		if best < 0 {
			best = seat
		} else if ahead := q.replies[seat].Compare(&q.replies[best].State); ahead > 0 || ahead == 0 && q.replies[seat].Found {
			best = seat
		}
	}
	if best < 0 {
		return
	}
	if q.replies[best].Found || q.asked.Limit == 0 {
		q.setSource(now, best)
		return
	}
	if q.chooseAt == 0 {
		q.chooseAt = now.Add(bodyWait)
	}
	coming := q.seats(func(seat int) bool { return q.paged[seat] && q.voters[seat].call != nil && !q.failing(seat) })
	if len(coming) > 0 && now < q.chooseAt {
		q.tickBy(q.chooseAt)
	} else if q.voters[best].ready(now, &q.channelCaller) {
		q.paged[best], q.chooseAt = true, now.Add(bodyWait)
		q.askPage(now, best)
	} else if q.failing(best) {
		q.restart(now)
	}
}

func (q *Query) askPage(now mono.Time, seat int) {
	asked := q.asked
	if !q.paged[seat] {
		asked.Limit = 0
	}
	q.ask(now, seat, kindPreview, asked.Append(nil), func(_ mono.Time, rest *wire.Reader) {
		if reply := preview.ReadReply(rest, &asked); rest.Err() == nil {
			q.replies[seat] = reply
			q.heard(seat, reply.State)
		}
	})
}

// ask calls a keeper, and has read take an answer that counts. It forgets the reply of a keeper that refuses, or is refilling.
func (q *Query) ask(now mono.Time, seat int, k kind, fields []byte, read func(mono.Time, *wire.Reader)) {
	v := &q.voters[seat]
	v.call = q.call(now, seat, k, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		if s.refusal == 0 && s.view == (fleet.View{}) {
			s.refusal = fleet.Opening
		}
		if s.list > q.list.Number {
			q.member.NewerList(q.keepers[seat])
		}
		if v.answered(now, s); s.refusal == 0 {
			read(now, rest)
		}
		if s.refusal == 0 && rest.Err() != nil {
			v.refusal = fleet.Broken
		}
		if v.refusal != 0 && seat != q.source {
			q.replies[seat] = nil
		}
	})
	v.call.Urgent = true
}

// Recheck makes the Deadline come soon, for an owner that waits for something else before or after the calls.
func (q *Query) Recheck(now mono.Time) { q.due = now.Add(storingPause) }
