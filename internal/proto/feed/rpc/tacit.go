package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// An older phone's slip has no room for disclaimers. But one that is told what a keeper lacks answers at once with all that it
// holds of that. So an empty answer is its word.

const (
	// answerTime is how soon a deposit must follow a receipt to be its answer.
	answerTime = 2 * time.Second
	// maxAsked bounds the receipts that a handler remembers for that.
	maxAsked = 16
)

// asked is a receipt that has named what a keeper lacks.
type asked struct {
	client  wire.Key
	message wire.ID
	lacks   []wire.ID
	at      mono.Time
}

func (d *Handler) noteAsked(a asked) {
	d.asked = slices.DeleteFunc(d.asked, func(old asked) bool { return old.client == a.client || a.at.Sub(old.at) > answerTime })
	if len(d.asked) < maxAsked {
		d.asked = append(d.asked, a)
	}
}

// tacitDisclaimers returns those of an older phone's deposit that has no bundle. It does not say why, so only history from
// before the keeper's whole log is taken for trimmed.
func (d *Handler) tacitDisclaimers(now mono.Time, client wire.Key, message wire.ID) (all []frame.Disclaimer) {
	for _, a := range d.asked {
		if a.client != client || a.message != message || now.Sub(a.at) > answerTime {
			continue
		}
		for _, id := range a.lacks {
			all = append(all, frame.Disclaimer{ID: id, Trimmed: d.backend.Top() == 0, Unsure: true})
		}
	}
	return all
}

// holesUnder returns the highest holes that a message may follow.
func (d *Handler) holesUnder(message wire.ID) []wire.ID {
	ids := slices.DeleteFunc(slices.Clone(d.holes()), func(id wire.ID) bool { return id.Height >= message.Height || d.backend.Had(id) })
	if slices.ContainsFunc(ids, d.backend.Holds) { // that one waits for its ancestors
		ids = slices.DeleteFunc(slices.Concat(ids, d.backend.Gaps()), func(id wire.ID) bool { return id.Height >= message.Height || d.backend.Holds(id) })
	}
	return highest(ids)
}

// asksForHoles reports whether to tell an older phone that its message lacks those, since it sends nothing else. Its answer gets the receipt.
func (d *Handler) asksForHoles(now mono.Time, w waiter) bool {
	question := asked{w.From(), w.id, d.holesUnder(w.id), now}
	put := func(a asked) bool {
		return a.client == question.client && a.message == w.id && now.Sub(a.at) <= answerTime+otherWay && slices.Equal(a.lacks, question.lacks)
	}
	if slices.ContainsFunc(d.asked, put) {
		return false
	}
	d.noteAsked(question)
	return slices.ContainsFunc(d.asked, put)
}
