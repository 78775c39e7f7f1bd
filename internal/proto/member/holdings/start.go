package holdings

import (
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/store"
)

// ChoosingStart reports whether the member is to start from now, and does not yet know where that is.
func (h *Holdings) ChoosingStart() bool {
	return h.settings.FromNow && h.settings.Start == nil && h.store.SkipState().Start == 0
}

// HoldsForStart reports whether no other member may have this one's messages yet, because it has no start on its disk. A start
// that was chosen after a message had left could cover the answers to it.
func (h *Holdings) HoldsForStart() bool { return h.ChoosingStart() && !h.startFailed }

// StopHolding lets them leave all the same, since getting a start or writing to the disk has failed. SparesAnswers keeps that safe.
func (h *Holdings) StopHolding() { h.startFailed = true }

// SparesAnswers returns w, unless that is a start which may cover the member's own first message. Then the message has left
// before a start could be stored, and nothing tells its answers from history. So the member skips nothing.
func (h *Holdings) SparesAnswers(w store.SkipMarker) store.SkipMarker {
	if h.ChoosingStart() && w.Start > 0 && h.mayCoverFirstWord(w.Cut) {
		return store.SkipMarker{Floor: 1, SkipUnder: 1, Start: 1}
	}
	return w
}

// mayCoverFirstWord is false only if the member has written nothing, or can show that start leaves its first message out.
// Until it has a start, its log holds only its own messages.
func (h *Holdings) mayCoverFirstWord(start cut.Cut) bool {
	first := h.outbox.List(outbox.AlsoConfirmed, wire.ID{}, 1)
	entries, err := h.store.Read(h.store.First(), make([]store.Entry, 0, 1))
	if len(entries) > 0 {
		first = []*wire.Message{entries[0].Message}
	}
	trimmed := h.store.First().Index > 0
	return err != nil || trimmed || len(first) > 0 && start.Reached(first[0])
}
