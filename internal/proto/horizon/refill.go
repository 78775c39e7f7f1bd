package horizon

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A gap stands for all that it follows. Those who were in reach may have trimmed or skipped what an absent member holds, and no
// height shows whether that was written before this one joined. So a gap that turns up brings its ancestors, a stretch at a
// time. Wherever a stretch ends, what it cites becomes the next gap, so that nothing waits for long and no hole goes unlisted.

// stretch is how many bytes may be parked for that. New messages wait behind them on a visit.
const stretch = 64 << 10

// refills reports whether the member may have given such history up without its app's word, and has room for it.
// It is logged last, so a limit would trim newer messages for it.
func (h *Horizon) refills(height uint64) bool {
	automatic := h.settings.RetainBytes > 0 || h.settings.RetainAge > 0 || height < h.store.Waived().Start
	if !automatic || h.keeps() {
		return false
	}
	room := h.SureRoom()
	return room == 0 || h.store.LogBytes()+2*stretch <= room/2
}

// Passed returns the latest gaps that are worth a visit's time: those that never spread, and those under a start from now,
// which a newer message has cited.
func (h *Horizon) Passed() []wire.ID {
	return h.openGaps(func(height uint64) bool { return h.settings.FromNow && height < h.store.Waived().Start })
}

// Wanted returns those that are worth a question to a neighbour.
func (h *Horizon) Wanted() []wire.ID { return h.openGaps(h.refills) }

func (h *Horizon) openGaps(also func(height uint64) bool) []wire.ID {
	return slices.DeleteFunc(slices.Clone(h.store.Gaps()), func(id wire.ID) bool { return !h.passed(id) && (!also(id.Height) || !h.stillLacks(id)) })
}

// wantsBack reports whether the member wants what it has skipped at a height.
func (h *Horizon) wantsBack(height uint64) bool {
	return h.store.Skipped() > 0 && height >= h.store.Horizon() && (!h.settings.FromNow || height >= h.store.Waived().Start) && h.refills(height)
}

// skips reports whether b is skipped history, and no part of a stretch.
func (h *Horizon) skips(b *wire.Bundle) bool {
	if !h.store.InSkipped(b) {
		return false
	}
	return !h.wantsBack(b.ID.Height) || h.graph.Bytes() >= stretch || !slices.ContainsFunc(h.store.Gaps(), func(gap wire.ID) bool {
		return gap == b.ID || b.Find(gap) != nil || gap.Height > b.ID.Height && h.graph.Holds(gap)
	})
}

// nextGaps returns the parents that b would be logged without, if they are wanted.
func (h *Horizon) nextGaps(b *wire.Bundle) []wire.ID {
	return slices.DeleteFunc(slices.Clone(b.Parents), func(id wire.ID) bool { return !h.wantsBack(id.Height) || h.held.Satisfied(id) })
}

// EndsStretch reports whether id is skipped history for which a gap waits. If it does not come at once, it is the next gap.
func (h *Horizon) EndsStretch(id wire.ID) bool {
	for !h.keeps() && id.Height < h.store.Waived().SkipUnder && h.graph.Awaits(id) {
		if id = h.graph.Waiter(id).Of; h.store.GivenUp(id) {
			return true
		}
	}
	return false
}
