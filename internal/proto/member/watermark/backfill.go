package watermark

import (
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// The history that fills a keeper's hole enters its log after newer messages. Neither its byte limit nor its quota may take
// that backfill for what it would be by its place in the log, or by its height.

// entryCost is more than a bundle, or a message in it, takes in a log beyond its bytes.
const entryCost = 48

func (h *Watermark) backfills(id wire.ID) bool { return id.Height < h.store.SkipState().LateUnder }

// Delivered follows the delivery of a bundle.
func (h *Watermark) Delivered(b *wire.Bundle, amend Amend) {
	if h.DropCited(b, amend); !h.keeps() || !h.backfills(b.ID) {
		return
	}
	next := folder.Backfill{Bytes: h.backfill() + int64(len(b.Raw)+entryCost*(1+len(b.Messages))), Until: h.store.End().Index + 1}
	amend(func(s *folder.Settings) { s.Backfill = next })
}

// backfill returns the bytes of it that may still follow newer messages.
func (h *Watermark) backfill() int64 {
	if h.store.First().Index >= h.settings.Backfill.Until {
		return 0
	}
	return h.settings.Backfill.Bytes
}

// ByteLimit returns that of the log, or 0. The log is trimmed from its start, so backfill counts only once the newer messages
// before it have gone.
func (h *Watermark) ByteLimit() int64 {
	if h.settings.RetainBytes <= 0 {
		return 0
	}
	return h.settings.RetainBytes + h.backfill()
}

// Uncharged returns how much of the log does not count against a quota when that bundle is to be logged, or with nil
// one of another channel. Only new messages displace backfill, so it must never leave them without room.
func (h *Watermark) Uncharged(next *wire.Bundle) int64 {
	if h.settings.RetainBytes <= 0 || next != nil && h.backfills(next.ID) {
		return 0
	}
	if next != nil {
		return h.backfill()
	}
	return min(h.backfill(), 2*h.settings.RetainBytes+h.backfill()/4)
}

// siblingTops holds the greatest heights of the siblings' heads that a keeper has lacked: of backfill, and of the rest.
type siblingTops struct{ backfill, rest uint64 }

func (h *Watermark) siblingTop(id wire.ID) *uint64 {
	if h.backfills(id) {
		return &h.siblings.backfill
	}
	return &h.siblings.rest
}

// SiblingHas takes a sibling's heads. It also has all that they wait for here.
func (h *Watermark) SiblingHas(heads []wire.ID) {
	for _, id := range heads {
		if h.store.Has(id) {
			continue
		}
		lacked := h.graph.Ahead(id)
		lacked[id] = true
		for id := range lacked {
			top := h.siblingTop(id)
			*top = max(*top, id.Height)
		}
	}
}

// SiblingMayHave reports whether a keeper logs id past its quota, since a sibling may have given a receipt for it.
func (h *Watermark) SiblingMayHave(id wire.ID) bool { return id.Height <= *h.siblingTop(id) }
