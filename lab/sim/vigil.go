package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file judges a kept channel during the run, once a stride. The judge at the end does not see a wrong status, or a stall
// that ends with its fault.

const (
	// A phone that has said Synced for syncedWithin has all that was kept that long ago.
	syncedWithin = 20 * time.Second
	// A phone that lacks a kept message, and has been served for stuckAfter, has got something in that time.
	stuckAfter = 90 * time.Second
)

// vigil is what those checks remember of a run.
type vigil struct {
	// keptBy holds, for each stride so far, how many of the fleet's kept messages were so at its end.
	keptBy  []int
	watches map[*seat]*watch
}

// watch is what they remember of one opening of a member's channel.
type watch struct {
	channel *engine.Channel
	// has is how many of the fleet's kept messages, from the first, the member has or is not owed.
	has int
	// The channel has been synced since syncedAt, and without neighbours since aloneAt. It has been served since servedAt,
	// and its log has had that many entries since movedAt.
	syncedAt, aloneAt, servedAt, movedAt mono.Time
	entries                              uint64
}

// keptAt returns how many messages were kept by a time.
func (v *vigil) keptAt(then mono.Time) int {
	strides := int(time.Duration(then) / stride)
	if strides < 1 {
		return 0
	}
	return v.keptBy[strides-1]
}

// reviewMembers follows each stride.
func (f *keeperFleet) reviewMembers() error {
	r := f.run
	for len(f.keptBy) < int(time.Duration(r.now)/stride) {
		f.keptBy = append(f.keptBy, len(f.kept))
	}
	if len(f.keepers) == 0 || f.forfeit {
		return nil
	}
	for _, m := range r.members {
		for i := range m.seats {
			if err := f.reviewSeat(m, &m.seats[i]); err != nil {
				return fmt.Errorf("at %v phone %d %w; %s", r.now, m.index, err, m.describe(m.seats[i].id, m.seats[i].position.Index))
			}
		}
	}
	return nil
}

func (f *keeperFleet) reviewSeat(m *member, s *seat) error {
	now := f.run.now
	if !m.canAct(s) || !s.channel.Awake() || s.channel.Fleet() == nil || s.isOutcast(m, now) {
		delete(f.watches, s)
		return nil
	}
	m.inspected = true
	defer func() { m.inspected = false }()
	w, status := f.watches[s], s.channel.Status()
	if w == nil || w.channel != s.channel {
		w = &watch{channel: s.channel, syncedAt: now, aloneAt: now, servedAt: now, movedAt: now}
		f.watches[s] = w
	}
	w.note(now, status, f.serves(m, s))
	for w.has < len(f.kept) && !f.lacks(s, f.kept[w.has]) {
		w.has++
	}
	// Neighbours that are cut off from the keepers, too, may rightly assure a member.
	syncedSince := max(w.syncedAt, min(w.aloneAt, w.servedAt))
	switch {
	case now.Sub(syncedSince) >= syncedWithin && w.has < f.keptAt(now.Add(-syncedWithin)):
		return fmt.Errorf("has said Synced since %v, without message %d of channel %d, which was kept %v ago or more", w.syncedAt, f.kept[w.has].seq, s.index, syncedWithin)
	case now.Sub(max(w.servedAt, w.movedAt)) >= stuckAfter && w.has < f.keptAt(now.Add(-stuckAfter)) && len(status.Missing) == 0:
		return fmt.Errorf("has got nothing since %v, and lacks the kept message %d of channel %d, with two healthy seats in reach since %v", w.movedAt, f.kept[w.has].seq, s.index, w.servedAt)
	}
	return nil
}

func (w *watch) note(now mono.Time, status engine.Status, served bool) {
	if !status.Synced {
		w.syncedAt = now
	}
	if len(status.Neighbours) > 0 {
		w.aloneAt = now
	}
	if !served {
		w.servedAt = now
	}
	if entries := w.channel.End().Index; entries != w.entries {
		w.entries, w.movedAt = entries, now
	}
}

// lacks reports whether a kept message is of the seat's channel, and is still owed to it. Two disks that were lost together may have taken it.
func (f *keeperFleet) lacks(s *seat, d deposit) bool {
	return d.room.room == s.room && !s.settled.has(int(d.seq)) && !d.room.expired.has(int(d.seq)) && !s.channel.Had(d.id) &&
		(!f.twoLost || len(f.holders(s.id, d.id, false)) >= fleet.Quorum)
}

// serves reports whether a member could use its disk throughout the last stride, and was in reach of two healthy seats.
func (f *keeperFleet) serves(m *member, s *seat) bool {
	r := f.run
	since := r.now.Add(-stride)
	if m.muted || r.diskWasFull(m.index, since) || m.chaos.spell.lasts(since) || m.chaos.spell.lasts(r.now) || r.chaos.FailedSyncs > 0 && since < r.scenario.End() {
		return false
	}
	healthy := slices.DeleteFunc(slices.Clone(f.keepers), func(k *keeperHost) bool {
		return !k.seated(f.rooms[s.id]) || !k.ready() || k.ousted(s.id) || f.wasIll(k.index, since, r.now) ||
			r.schedule.CutOff(m.index, k.index, since, r.now) || r.diskWasFull(k.index, since)
	})
	return len(healthy) >= fleet.Quorum
}

func (r *run) diskWasFull(node int, since mono.Time) bool {
	return slices.ContainsFunc(slices.Collect(r.schedule.Of(node)), func(hit plan.Hit) bool {
		return hit.Kind == scenario.DiskFull && hit.At <= r.now && since < hit.End
	})
}
