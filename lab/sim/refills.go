package sim

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
)

// A member asks its keepers and its neighbours for history that it has given up by itself. This file works out, from the
// lineage and the nodes' disks alone, which messages that should bring back. A run is not at rest while there are any,
// and those that are left at its end count as lost.

const (
	// refillSlack is how long a refill must have been possible before its absence counts.
	refillSlack = 30 * time.Second
	// refillReserve is the room that a member with a byte limit may keep free, and refillEntryBytes more than a drawn message takes in its log.
	refillReserve, refillEntryBytes = 128 << 10, 64 << 10
)

// refillRecord is what the simulator keeps on a seat for that.
type refillRecord struct {
	// notOwed holds the messages that precede a start from now, and those that the app itself has given up.
	notOwed bitset
	// refillableSince is since when some refill has been possible, or zero.
	refillableSince mono.Time
}

// noteDeclined takes the IDs that the app gives up. It must be called between windows.
func (s *seat) noteDeclined(ids []wire.ID) {
	if s.lineage == nil {
		return
	}
	s.lineage.refresh()
	walked := new(bitset)
	for _, id := range ids {
		s.notOwed.addSeqs(s.lineage.ancestors(id, walked))
	}
}

// refillable returns, in order, the messages under a member's gaps that a neighbour or its keepers could give it now.
func (m *member) refillable(s *seat) (seqs []plan.Seq) {
	if s.lineage == nil || m.node == nil || s.left || s.isOutcast(m, m.run.now) {
		return nil
	}
	gaps := s.channel.Status().Gaps
	if len(gaps) == 0 {
		return nil
	}
	s.lineage.refresh()
	var lacking []plan.Seq
	walked := new(bitset)
	for _, id := range gaps {
		under := slices.DeleteFunc(s.lineage.ancestors(id, walked), func(seq plan.Seq) bool {
			return s.read.has(int(seq)) || s.notOwed.has(int(seq)) || m.holds(s.id, s.lineage.bySeq[seq])
		})
		lacking = append(lacking, under...)
		// A refill works down from the gap, so it ends at the first message that no source has.
		slices.SortFunc(under, func(a, b plan.Seq) int { return cmp.Compare(s.lineage.bySeq[b].Height, s.lineage.bySeq[a].Height) })
		unheld := slices.IndexFunc(under, func(seq plan.Seq) bool { return !m.hasSource(s, s.lineage.bySeq[seq]) })
		if unheld >= 0 {
			stop := s.lineage.bySeq[under[unheld]].Height
			under = slices.DeleteFunc(under, func(seq plan.Seq) bool { return s.lineage.bySeq[seq].Height <= stop })
		}
		if m.hasSource(s, id) || m.holds(s.id, id) {
			seqs = append(seqs, under...)
		}
	}
	for _, seq := range s.beforeSkip {
		if id := s.lineage.bySeq[seq]; !s.read.has(int(seq)) && !m.holds(s.id, id) && m.hasSource(s, id) {
			lacking, seqs = append(lacking, seq), append(seqs, seq)
		}
	}
	limit := s.channel.Settings().RetainBytes
	if limit > 0 && s.channel.DiskBytes()+int64(len(lacking))*refillEntryBytes+refillReserve > limit/2 {
		return nil
	}
	slices.Sort(seqs)
	return slices.Compact(seqs)
}

// hasSource reports whether one of a member's neighbours holds id, or enough keepers that any two include a holder.
func (m *member) hasSource(s *seat, id wire.ID) bool {
	if slices.ContainsFunc(m.neighbours(s), func(phone int) bool {
		other := m.run.members[phone]
		return other.node != nil && other.holds(s.id, id)
	}) {
		return true
	}
	holders := 0
	for _, k := range m.run.fleet.keepers {
		if k.node != nil && !k.ousted(s.id) && k.holds(s.id, id) {
			holders++
		}
	}
	return holders >= 2 && s.channel.Fleet() != nil
}

// noteRefillable notes since when each member could have got given-up messages back, and reports whether any could.
func (r *run) noteRefillable() (awaits bool) {
	for _, m := range r.members {
		for i := range m.seats {
			s := &m.seats[i]
			if r.schedule.Remains(m.index) && len(m.refillable(s)) > 0 {
				s.refillableSince, awaits = cmp.Or(s.refillableSince, r.now), true
			} else {
				s.refillableSince = 0
			}
		}
	}
	return awaits
}

// noteUnrefilled tells the judge of the refills that have not happened by the end of the run.
func (r *run) noteUnrefilled() {
	for _, m := range r.members {
		for i := range m.seats {
			if s := &m.seats[i]; s.refillableSince != 0 && r.now.Sub(s.refillableSince) >= refillSlack {
				m.recorder.Excused(max(m.clock, r.now), s.index, m.refillable(s), judge.Refillable)
			}
		}
	}
}
