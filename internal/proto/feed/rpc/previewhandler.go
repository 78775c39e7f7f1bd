package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// Package preview has the layouts of these calls. A keeper of an earlier release answers them with fleet.NotUnderstood.
//
//	kind       request                answer
//	preview    a preview.Request      a preview.Reply
//	confirm    IDs                    a preview.Confirmation
//	split      the previewed IDs      a preview.Boundary
const (
	kindPreview kind = 50
	kindConfirm kind = 51
	kindSplit   kind = 52
)

const (
	// previewHold is for how long a keeper holds back an empty page for a reader that follows its log.
	previewHold = 2 * time.Second
	// shortPage is the size of a page that all three keepers send, and of any page from a keeper whose uplink is full.
	shortPage = 32 << 10
	// maxHeldPages bounds the pages of one channel that wait for their turn.
	maxHeldPages = 256
	// indexPause lies between two steps of indexing mentions, each of which takes under a millisecond.
	indexPause = 2 * time.Millisecond
)

// previewHandler is a handler's part in previews.
type previewHandler struct {
	// Previews is nil at a handler that serves none.
	Previews *preview.Log
	// followers wait at the end of the log, oldest first.
	followers []follower
	// held holds the pages that wait for their turn.
	held []heldPage
	// indexAt is the earliest time for the next step of indexing mentions.
	indexAt mono.Time
}

type follower struct {
	session.Request
	asked preview.Request
	until mono.Time
}

type heldPage struct {
	session.Request
	answer []byte
	turn   mono.Time
}

func (d *Handler) servePreview(now mono.Time, k kind, request session.Request, r *wire.Reader) fleet.Refusal {
	if d.Previews == nil {
		return fleet.NotUnderstood
	}
	if k == kindPreview {
		return d.servePage(now, request, r)
	}
	serve, limit := d.Previews.Confirm, preview.MaxHeads+preview.MaxPage
	if k == kindSplit {
		serve, limit = d.Previews.Split, preview.MaxIDs
	}
	ids := preview.ReadList(r, limit)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	answer, err := serve(ids)
	d.answerPreview(request, answer, err)
	return 0
}

func (d *Handler) servePage(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	q := preview.ReadRequest(r)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	if q.Wait && d.Previews.AtEnd(&q) && len(d.followers) < maxWaiting {
		d.followers, d.due = append(d.followers, follower{request, q, now.Add(previewHold)}), min(d.due, now.Add(previewHold))
		d.backend.Touch()
		return 0
	}
	if d.sendPage(now, request, q); d.Previews.Indexing() {
		d.due = min(d.due, now.Add(indexPause))
		d.backend.Touch()
	}
	return 0
}

// sendPage answers at once for an app's first screen, and otherwise when the page has its turn.
func (d *Handler) sendPage(now mono.Time, request session.Request, q preview.Request) {
	allowance, waits := d.keeper.Allowance(), q.Span.Positioned()
	if allowance.Swamped(now) {
		q.Bytes = min(q.Bytes, shortPage)
	}
	if waits {
		q.Bytes = min(q.Bytes, allowance.pageRoom(now))
	}
	answer, err := d.Previews.Answer(request.From(), &q)
	if turn := allowance.chargePage(now, len(answer)); waits && turn > now && err == nil && len(d.held) < maxHeldPages {
		d.held, d.due = append(d.held, heldPage{request, answer, turn}), min(d.due, turn)
		d.backend.Touch()
		return
	}
	d.answerPreview(request, answer, err)
}

// indexMentions keeps the index of mentions up with the log and with the summaries that were asked for.
func (d *Handler) indexMentions(now mono.Time) {
	if !d.Previews.Indexing() {
		return
	}
	if now >= d.indexAt {
		d.indexAt = now.Add(indexPause)
		d.Previews.IndexMentions()
	}
	d.due = min(d.due, d.indexAt)
}

// answerPreview has the caller ask again after an error of the disk.
func (d *Handler) answerPreview(request session.Request, answer []byte, err error) {
	s := standing{list: d.keeper.List().Number}
	switch {
	case err != nil:
		s.refusal = fleet.Opening
		d.backend.Touch()
	case len(answer) > session.MaxMessage-usualLook:
		s.refusal = fleet.Broken
	default:
		d.answer(request, answer)
		return
	}
	request.Answer(s.append(nil))
}

// tellFollowers answers those for which the log has grown, or whose time is up. It also sends the pages whose turn has come.
func (d *Handler) tellFollowers(now mono.Time) {
	if d.Previews == nil {
		return
	}
	d.Previews.NoteHeads()
	d.indexMentions(now)
	d.followers = slices.DeleteFunc(d.followers, func(f follower) bool {
		if now < f.until && d.Previews.AtEnd(&f.asked) {
			d.due = min(d.due, f.until)
			return false
		}
		if f.Open() {
			d.sendPage(now, f.Request, f.asked)
		}
		return true
	})
	d.held = slices.DeleteFunc(d.held, func(p heldPage) bool {
		if now < p.turn {
			d.due = min(d.due, p.turn)
		} else if p.Open() {
			d.answerPreview(p.Request, p.answer, nil)
		}
		return now >= p.turn
	})
}
