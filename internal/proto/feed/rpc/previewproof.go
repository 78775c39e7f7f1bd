package rpc

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
)

// proving is how far a query has come with the page of its source.
type proving struct {
	// view is the one under which the source has sent the page, at chosenAt.
	view     fleet.View
	chosenAt mono.Time
	verified bool
	// words holds what each keeper has said since the query began.
	words [fleet.Seats]word
}

// word is what one keeper has said, under one view.
type word struct {
	view  fleet.View
	state preview.State
	// had says of each ID that it has named, or was asked about, whether it has it.
	had map[wire.ID]bool
	// compared is the digest of the keeper's records when the member last had all of them, and sequel continues the question for them.
	compared uint64
	sequel   []byte
}

// denies reports whether the keeper was asked about an ID, and lacks it.
func (w *word) denies(id wire.ID) bool {
	had, asked := w.had[id]
	return asked && !had
}

func (q *Query) heard(seat int, state preview.State) {
	w := &q.words[seat]
	if view := q.voters[seat].view; w.view != view {
		*w = word{view: view, had: map[wire.ID]bool{}}
	}
	w.state = state
	for _, id := range state.Heads {
		w.had[id] = true
	}
}

func (q *Query) setSource(now mono.Time, seat int) {
	q.source, q.view, q.chosenAt = seat, q.voters[seat].view, now
	page, attempt := q.replies[seat], q.attempt
	for other := range q.voters {
		v := &q.voters[other]
		if v.refusal == 0 {
			v.againAt, v.pause = now, 0
		}
		if len(page.Raws) == 0 {
			continue
		}
		// A further page would only take the line. After a wait, the others' word on the records is no longer fresh.
		if q.asked.Wait && other != seat {
			q.words[other] = word{}
		}
		if q.paged[other] {
			q.Sessions.Cancel(v.call)
			v.call = nil
		}
	}
	if len(page.Raws) == 0 {
		return
	}
	q.member.VerifyPage(page.Raws, func(now mono.Time, genuine []*wire.Bundle) {
		if q.attempt != attempt {
			return
		}
		if genuine == nil || q.asked.Span == preview.ByID && genuine[0].ID != q.asked.ID {
			q.shun(now)
			q.notBefore(now.Add(checkEvery))
			return
		}
		for i, b := range genuine {
			page.Entries[i].Message = &b.Messages[0]
		}
		q.verified = true
		q.tickBy(now)
	})
}

func (q *Query) notBefore(at mono.Time) {
	for seat := range q.voters {
		q.voters[seat].againAt = at
	}
}

// prove reports whether the source's page may be shown, and otherwise makes the calls for that.
func (q *Query) prove(now mono.Time) (bool, error) {
	if q.source < 0 { // its page was forged
		return false, nil
	}
	switch page := q.replies[q.source]; {
	case len(page.Entries) > 0:
		return q.verified && q.proveKept(now, page), nil
	case q.asked.Span == preview.After && !page.More:
		return q.proveNoNews(now, page)
	default:
		return true, nil
	}
}

// proveNoNews reports whether the source had all that another keeper has, when it said that nothing follows a position. A kept message
// is on one of any two keepers. Without this, a source that is cut off from its siblings would pass for a quiet channel.
func (q *Query) proveNoNews(now mono.Time, page *preview.Reply) (bool, error) {
	source := &q.words[q.source]
	if source.view != q.view || !slices.Equal(source.state.Heads, page.Heads) {
		q.restart(now)
		return false, nil
	}
	var lacked []wire.ID
	for seat, w := range q.words {
		if seat == q.source {
			continue
		}
		if w.view != q.view {
			if q.voters[seat].ready(now, &q.channelCaller) {
				q.askConfirmation(now, seat, nil)
			}
			continue
		}
		heads := slices.DeleteFunc(slices.Clone(w.state.Heads), func(id wire.ID) bool { return source.had[id] || id.Height < page.WholeFrom })
		if len(heads) == 0 {
			return true, nil
		}
		lacked = append(lacked, heads...)
	}
	moved := len(q.seats(q.moved)) > 0
	apart := moved || q.voters[q.source].refusal != 0 || slices.ContainsFunc(lacked, source.denies)
	if q.failing(q.source) || apart && now.Sub(q.since) >= patience {
		return false, errPositionGone
	}
	// Asking the source also shows whether it has moved to the others' view.
	if q.voters[q.source].ready(now, &q.channelCaller) && (len(lacked) > 0 || moved) {
		q.askConfirmation(now, q.source, lacked[:min(len(lacked), preview.MaxHeads)])
	}
	return false, nil
}

// proveKept reports whether a second keeper has the page's heads and messages, and the member the records by which to judge them.
func (q *Query) proveKept(now mono.Time, page *preview.Reply) bool {
	heads := slices.DeleteFunc(slices.Clone(page.Heads), q.confirmed)
	// A keeper that has lacked a message may have it by the time that it confirms a head, so each question names them all.
	open := slices.Clone(heads)
	for _, e := range page.Entries {
		if id := e.Message.ID; !q.confirmed(id) {
			open = append(open, id)
		}
	}
	if len(heads) == 0 && q.unkept(now, open) {
		open = nil
	}
	fresh := q.seats(q.fresh)
	if len(open) == 0 && len(fresh) >= fleet.Quorum {
		if q.miscounted() {
			q.shun(now)
			return false
		}
		return true
	}
	moved := q.seats(q.moved)
	if now.Sub(q.chosenAt) >= patience && (len(moved) > 0 || slices.ContainsFunc(heads, q.denied)) {
		if q.chosenAt = now; len(moved) > 0 {
			q.restart(now)
		} else {
			q.shun(now)
		}
		return false
	}
	for seat := range q.voters {
		counts := q.words[seat].view == q.view
		switch {
		case !q.voters[seat].ready(now, &q.channelCaller):
		case counts && !q.fresh(seat) && len(fresh) < fleet.Quorum:
			q.askRecords(now, seat)
		case !counts || len(open) > 0 && seat != q.source:
			q.askConfirmation(now, seat, open)
		}
	}
	return false
}

// moved reports whether a keeper has spoken under another view than the source.
func (q *Query) moved(seat int) bool { return q.words[seat].had != nil && q.words[seat].view != q.view }

// unkept reports whether the page may go without some messages. Its reader would never come back for them, so it is not enough that both
// other keepers lack them. Those must also have gone past them to the source's heads, or have had their time to do so.
func (q *Query) unkept(now mono.Time, ids []wire.ID) bool {
	if slices.ContainsFunc(ids, func(id wire.ID) bool { return !q.denied(id) }) {
		return false
	}
	return len(q.seats(q.hasHeads)) == fleet.Seats || now.Sub(q.chosenAt) >= patience
}

// hasHeads reports whether a keeper has all the heads of the source's page.
func (q *Query) hasHeads(seat int) bool {
	w := &q.words[seat]
	return w.view == q.view && !slices.ContainsFunc(q.replies[q.source].Heads, func(head wire.ID) bool { return !w.had[head] })
}

// miscounted reports whether a summary's source has counted under other records than the member and another keeper have. It may have
// missed a ban or a redaction. That holds only for a query's first source, since records may change faster than a query starts over.
func (q *Query) miscounted() bool {
	recordSync := q.member.RecordSync()
	if recordSync == nil || q.asked.Span != preview.Summary || slices.Contains(q.shunned[:], true) {
		return false
	}
	current := func(w word) bool { return w.view == q.view && w.state.Records == recordSync.Digest() }
	return q.replies[q.source].Records != recordSync.Digest() && slices.ContainsFunc(q.words[:], current)
}

// confirmed reports whether a second keeper has an ID of the page. One that has all the source's heads has their ancestors too, as far
// as its log is whole.
func (q *Query) confirmed(id wire.ID) bool {
	for seat, w := range q.words {
		if seat == q.source || w.view != q.view {
			continue
		}
		if w.had[id] || id.Height >= w.state.WholeFrom && q.hasHeads(seat) {
			return true
		}
	}
	return false
}

// denied reports whether both other keepers lack an ID, so that it is not kept.
func (q *Query) denied(id wire.ID) bool {
	for seat, w := range q.words {
		if seat != q.source && (w.view != q.view || !w.denies(id)) {
			return false
		}
	}
	return true
}

// fresh reports whether the member has all the records that a keeper had when it last spoke. A kept record is on one of any two keepers.
func (q *Query) fresh(seat int) bool {
	w, recordSync := &q.words[seat], q.member.RecordSync()
	return w.view == q.view && (recordSync == nil || w.state.Records == recordSync.Digest() || w.state.Records == w.compared)
}

func (q *Query) askConfirmation(now mono.Time, seat int, ids []wire.ID) {
	q.ask(now, seat, kindConfirm, preview.AppendList(nil, ids), func(_ mono.Time, rest *wire.Reader) {
		answer := preview.ReadConfirmation(rest, ids)
		if rest.Err() != nil {
			return
		}
		q.heard(seat, answer.State)
		had := q.words[seat].had
		for _, id := range ids {
			if _, known := had[id]; !known {
				had[id] = false
			}
		}
		for _, id := range answer.Had {
			had[id] = true
		}
	})
}

func (q *Query) askRecords(now mono.Time, seat int) {
	recordSync, w := q.member.RecordSync(), &q.words[seat]
	named := w.state.Records
	const onlyAsks = 0 // the member gives nothing, and wants no question back
	q.ask(now, seat, kindRecords, slices.Concat(appendSized([]byte{onlyAsks}, nil), recordSync.Question(true), w.sequel), func(now mono.Time, rest *wire.Reader) {
		_, _, _, answer := rest.Byte(), rest.Byte(), rest.Sized(), rest.Bytes(rest.Len())
		brought, whole, _ := recordSync.TakeAnswer(now, answer)
		if w.sequel = recordSync.Sequel(answer); whole {
			w.compared = named
		}
		if v := &q.voters[seat]; brought || whole {
			v.againAt, v.pause = now, 0
		}
	})
}

// page returns the source's reply without the messages that are not kept.
func (q *Query) page() (*preview.Reply, error) {
	page := q.replies[q.source]
	page.Entries, page.Raws = slices.DeleteFunc(page.Entries, func(e store.Entry) bool { return !q.confirmed(e.Message.ID) }), nil
	if q.asked.Span == preview.ByID && len(page.Entries) == 0 {
		return nil, store.ErrNotInLog
	}
	return page, nil
}
