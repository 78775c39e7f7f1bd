package store

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

// AddSkipMarker has the next commit store a skip marker. It takes effect only afterwards, through ApplySkipMarker, so the log never
// holds a bundle whose gap could be forgotten in a crash. If that commit fails, the skip marker is dropped.
//
// An ID that the log holds intact is left out of the gaps, whatever the reason, since the app gets it in order and unmarked.
// The caller must append none of the other gaps while the skip marker is among Unapplied.
func (s *Store) AddSkipMarker(w SkipMarker) {
	w.Gaps = slices.DeleteFunc(slices.Clone(w.Gaps), func(id wire.ID) bool { return s.Lookup(id) == Held && !s.IsDamaged(id) })
	count := len(s.skipMarkers.IDs)
	for _, pending := range append(s.Unapplied(), w) {
		count += len(pending.Gaps) + len(pending.Before)
	}
	if count > past.MaxSkipped {
		w.Came = s.gapsThatCame()
	}
	s.skipMarkers.Queued, s.maintenanceDue = append(s.skipMarkers.Queued, w), true
}

func (s *Store) gapsThatCame() map[wire.ID]bool {
	came := map[wire.ID]bool{}
	for _, id := range s.AllGivenUp() {
		came[id] = s.Had(id)
	}
	return came
}

// Skipping reports whether a skip marker has yet to take effect.
func (s *Store) Skipping() bool { return len(s.skipMarkers.Queued)+len(s.skipMarkers.Durable) > 0 }

// Unapplied returns those skip markers, in the order in which they will take effect.
func (s *Store) Unapplied() []SkipMarker {
	return slices.Concat(s.skipMarkers.Durable, s.skipMarkers.Queued)
}

// NextSkipMarker returns the oldest skip marker that is durable and not yet in effect.
func (s *Store) NextSkipMarker() (SkipMarker, bool) {
	if len(s.skipMarkers.Durable) == 0 {
		return SkipMarker{}, false
	}
	return s.skipMarkers.Durable[0], true
}

// ApplySkipMarker puts that skip marker into effect, and returns the IDs that it newly gives up.
func (s *Store) ApplySkipMarker() (gaps []wire.ID) {
	v := &s.skipMarkers
	if v.Durable[0].Floor > 0 {
		s.retention.skippedAt = s.Uptime()
	}
	gaps = v.Add(v.Durable[0])
	v.Cite(v.Durable[0].Cited)
	v.Durable = slices.Delete(v.Durable, 0, 1)
	return gaps
}

// GivenUp reports whether id was given up. It may have been delivered since.
func (s *Store) GivenUp(id wire.ID) bool { return s.skipMarkers.GivenUp(id) }

// NoteCitedGaps takes gaps that the bundle cites which was last appended.
func (s *Store) NoteCitedGaps(gaps []wire.ID) { s.skipMarkers.Cite(gaps) }

// CitesGap reports whether id is such a gap.
func (s *Store) CitesGap(id wire.ID) bool { return s.skipMarkers.Cited(id) }

// Reason says why an ID is given up.
type Reason = past.Reason

// The reasons for which an ID is given up. See [past.Reason].
const (
	Automatic, Declined, Unspread      = past.Automatic, past.Declined, past.Unspread
	SkippedAhead, Previewed, Abandoned = past.SkippedAhead, past.Previewed, past.Abandoned
)

// Reason returns why id was given up.
func (s *Store) Reason(id wire.ID) Reason { return s.skipMarkers.Reason(id) }

// Unspread reports whether id was given up although no member seemed to have had it.
func (s *Store) Unspread(id wire.ID) bool { return s.Reason(id).Unspread() }

// SkippedOver reports whether id was given up because the app skipped ahead.
func (s *Store) SkippedOver(id wire.ID) bool { return s.Reason(id).OfSkip() }

// AutomaticUnder returns a height above all the gaps that the node has given up by itself, or 0 if there are none.
func (s *Store) AutomaticUnder() uint64 { return s.skipMarkers.AutomaticUnder }

// DeclinedUnder returns a height above all the history that the app has given up or skipped over, or 0 if there is none.
func (s *Store) DeclinedUnder() uint64 { return s.skipMarkers.DeclinedUnder }

// BeforeStart returns the IDs that count as delivered since they precede a start from now, in no order.
func (s *Store) BeforeStart() []wire.ID { return s.skipMarkers.Before() }

// IsBeforeStart reports whether id is one of them.
func (s *Store) IsBeforeStart(id wire.ID) bool { return s.skipMarkers.IDs[id] == past.BeforeStart }

// MayHaveShed reports whether id may have been given up so long ago that GivenUp no longer knows.
func (s *Store) MayHaveShed(id wire.ID) bool {
	return s.skipMarkers.Skipped > uint64(len(s.skipMarkers.IDs)) && id.Height < s.skipMarkers.LateUnder
}

// AllGivenUp returns the IDs of which GivenUp is true, in ascending order.
func (s *Store) AllGivenUp() []wire.ID {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(s.skipMarkers.IDs), wire.ID.Compare), func(id wire.ID) bool { return !s.GivenUp(id) })
}

// Skipped returns how many IDs have been given up.
func (s *Store) Skipped() uint64 { return s.skipMarkers.Skipped }

// Gaps returns the latest 256 of them, oldest first. The caller must not change the slice.
func (s *Store) Gaps() []wire.ID { return s.skipMarkers.Gaps }

// Unverified returns the latest 256 messages that the member's own cut has kept out of the log, and of which it cannot
// tell whether it has had them. The caller must not change the slice.
func (s *Store) Unverified() []wire.ID { return s.skipMarkers.Unverified }

// listUnverified adds one, and has the next commit store that.
func (s *Store) listUnverified(id wire.ID) {
	if v := &s.skipMarkers; !slices.Contains(v.Unverified, id) {
		v.Unverified = append(v.Unverified[max(0, len(v.Unverified)+1-past.MaxGaps):], id)
		v.Listed, s.maintenanceDue = true, true
	}
}

// SkipState returns the heights of all the skip markers in effect, and the borrowed cut. The caller must not change it.
func (s *Store) SkipState() SkipMarker {
	v := &s.skipMarkers
	return SkipMarker{Cut: v.Borrowed, Floor: v.Floor, SkipUnder: v.SkipUnder, LateUnder: v.LateUnder, Format1LateUnder: v.Format1LateUnder, Start: v.Start}
}

// SkipsAllBorrowed reports whether all the history under the borrowed cut is skipped.
func (s *Store) SkipsAllBorrowed() bool {
	return s.skipMarkers.SkipUnder >= s.skipMarkers.Floor && s.skipMarkers.SkippedCut == nil
}

// WholeFrom returns the height from which all that a delivered bundle cites was really delivered here.
func (s *Store) WholeFrom() uint64 { return max(s.past.Adopted, s.skipMarkers.Above) }

func (s *Store) loadSkipMarkers(names []string) error {
	older, err := s.skipMarkers.Load(s.files(), names, s.Top())
	if err == nil {
		s.separateAdopted(older)
		s.heads = s.skipMarkers.Uncited(s.heads, s.active().End.Last.Index)
	}
	return err
}

// retractFalseGaps drops the gaps that a failed commit has stored, and whose messages the log has taken since. The next commit
// would have undone them, unless the disk was full or the process died in it. A true gap is logged with a mark.
func (s *Store) retractFalseGaps() {
	retracted := s.skipMarkers.Retract(func(id wire.ID) bool {
		entries, err := s.RecordEntries(id)
		return err == nil && len(entries) > 0 && !slices.ContainsFunc(entries, func(e Entry) bool { return e.Late })
	})
	s.maintenanceDue = s.maintenanceDue || retracted
}

// separateAdopted migrates a folder of format 1 or 2, which merged its neighbours' cuts into its own. If it has never
// trimmed, its whole cut is borrowed. Otherwise the two cannot be told apart, and the cut stays its own.
func (s *Store) separateAdopted(older bool) {
	v, w := &s.skipMarkers, SkipMarker{Start: s.past.Adopted}
	if w.Start > 0 && s.segments[0].Origin() == (logfile.Origin{Number: 1}) && len(s.past.Ledgers) == 0 {
		w.Cut, w.Floor, w.SkipUnder = s.past.Forgotten, s.past.Floor, s.past.Floor
		s.past = past.Past{First: logfile.Origin{Number: 1}}
	}
	if !older {
		return
	}
	// Such a folder does not say which of its gaps its cut covers.
	w.LateUnder = v.Above
	if w.Start > 0 || w.LateUnder > 0 {
		v.Add(w)
		v.Rewrite, s.maintenanceDue = true, true
	}
}

// ReportPassedOver makes gaps of what a folder of format 1 has skipped, as far as its log shows: the absent IDs that a record
// cites or holds, under the floor and above all that was trimmed. That format stored no gaps, and raised its floor over them.
func (s *Store) ReportPassedOver() {
	trimmed := s.segments[0].Start.Top
	if s.Floor() <= trimmed+1 {
		return
	}
	var gaps []wire.ID
	for _, g := range s.segments {
		for record := range g.Records {
			b, err := s.load(recordRef{g, record})
			if err != nil {
				continue // it is noted as damage
			}
			gaps = append(gaps, slices.DeleteFunc(slices.Concat(b.Cites, b.Contents.Messages), func(id wire.ID) bool {
				return id.Height <= trimmed || id.Height >= s.Floor() || s.Has(id)
			})...)
		}
	}
	s.skipMarkers.Add(SkipMarker{Gaps: gaps})
	s.skipMarkers.Rewrite, s.maintenanceDue = true, true
}
