package sim

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
)

// skipStrandedAnswers ends a run in which two keepers have lost their disks. A previewed message may then be on no disk. An answer
// to it waits in its author's outbox, and the author reports the previewed one as missing, as docs/previews.md says.
// No other member need ever hear of that answer.
func (f *keeperFleet) skipStrandedAnswers() {
	r := f.run
	for _, author := range r.members {
		for i := range author.seats {
			s := &author.seats[i]
			if !f.twoLost || author.node == nil || s.left {
				continue
			}
			stranded := author.strandedAnswers(s)
			for _, phone := range s.members {
				if m := r.members[phone]; m != author && m.node != nil && len(stranded) > 0 {
					m.recorder.Excused(max(m.clock, r.now), s.index, stranded, judge.Unheld)
				}
			}
		}
	}
}

// strandedAnswers returns the member's own messages that are in no log, and that follow what it reports as missing and no disk has.
func (m *member) strandedAnswers(s *seat) []plan.Seq {
	held := func(id wire.ID) bool {
		return m.holds(s.id, id) || m.run.heldByAnother(s.room, id, m.index, (*member).holds)
	}
	gone := slices.DeleteFunc(s.channel.Status().Missing, held)
	if len(gone) == 0 || len(s.previewed) == 0 {
		return nil
	}
	s.lineage.refresh()
	return slices.DeleteFunc(s.lineage.descendants(gone), func(seq plan.Seq) bool {
		return s.channel.InOutbox(s.lineage.bySeq[seq]) == nil || held(s.lineage.bySeq[seq])
	})
}
