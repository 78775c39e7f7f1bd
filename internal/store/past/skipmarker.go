package past

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/smallfile"
)

const (
	// SkipStateName is the small file of what the member has stopped waiting for, and BorrowedName that of the cut
	// that it has from its neighbours. Format 2 has PassedName in their place.
	SkipStateName, BorrowedName, PassedName = "waived", "borrowed", "passed"
	// SkippedName is the small file of skipState.SkippedCut. It exists only while that does.
	SkippedName = "skipped"
	// StartName is that of skipState.StartCut.
	StartName = "start"
	// MaxSkipped bounds the IDs in that file, at 190 KB, or twice that if each has an entry for its Reason.
	MaxSkipped = 4096
	// MaxGaps is how many of the reported IDs are listed.
	MaxGaps = 256
)

// SkipMarker is one step by which a member stops waiting for history. None of it keeps a message out of the log, but for
// the IDs in Before. Its heights only ever rise.
type SkipMarker struct {
	// Gaps are given up and reported. They satisfy cites from then on.
	Gaps []wire.ID
	// Reason says why they are given up.
	Reason Reason
	// Cited holds those of them that a logged bundle is proven to follow.
	Cited []wire.ID
	// Came holds the earlier gaps that have been delivered since, if some must be forgotten to make room for these.
	Came map[wire.ID]bool
	// Before holds the last IDs that precede a start from now. They count as delivered.
	Before []wire.ID
	// Cut is borrowed from a neighbour. A message that it covers, under Floor, is marked late.
	Cut   cut.Cut
	Floor uint64
	// SkipUnder is the height under which a bundle that the borrowed cut covers waits for nothing. It does not
	// apply to what a later skip marker borrows.
	SkipUnder uint64
	// LateUnder is the height under which every message is marked late, and Format1LateUnder every one of that format.
	LateUnder, Format1LateUnder uint64
	// Start is the height under which history precedes the member's start.
	Start uint64
}

// Marks reports whether w gives anything up, or has messages marked late without a cut.
func (w SkipMarker) Marks() bool { return len(w.Gaps) > 0 || w.LateUnder > 0 || w.Format1LateUnder > 0 }

// skipKind says why an ID is not waited for. The numbers are part of the format.
type skipKind byte

const (
	BeforeStart skipKind = 2
	givenUp     skipKind = 3
	// cited is givenUp, and a bundle in the log cites it. Filled is cited, and has come since.
	cited  skipKind = 4
	filled skipKind = 5
	// The rest mark the entries of other lists in the same file.
	unverified skipKind = 0x80
	unspread   skipKind = 0x81
	// unfollowed marks, in format 4, a cite that was not waited for.
	unfollowed skipKind = 0x82
	// format1Late marks an entry that is only a height.
	format1Late skipKind = 0x83
	// citedThrough marks one whose height is skipped.citedBy.
	citedThrough skipKind = 0x84
	// declined and unspread give the Reason of a gap. They precede the gap's own entry, so that an earlier release, which
	// takes an unknown kind for givenUp, still ends up with the right kind.
	declined skipKind = 0x85
	// skippedAhead, previewed and abandoned give further reasons.
	skippedAhead skipKind = 0x88
	previewed    skipKind = 0x89
	abandoned    skipKind = 0x8a
)

var reasonKinds = map[Reason]skipKind{Declined: declined, Unspread: unspread, SkippedAhead: skippedAhead, Previewed: previewed, Abandoned: abandoned}

// skipState is the sum of a member's skip markers.
type skipState struct {
	IDs map[wire.ID]skipKind
	// Gaps holds the latest IDs that were given up, and skipped counts them all.
	Gaps    []wire.ID
	Skipped uint64
	// Unverified holds the latest messages that were kept out of the log as trimmed history, with no proof of that.
	Unverified []wire.ID
	// reasons holds those of the gaps in IDs that are not Automatic.
	reasons map[wire.ID]Reason
	// AutomaticUnder is above all the Automatic gaps, and DeclinedUnder above those of a skip and the Declined ones. They are worked out, and not stored.
	AutomaticUnder, DeclinedUnder uint64
	// Borrowed is stored apart from the member's own cut, so that a false one can only cause late marks.
	Borrowed                           cut.Cut
	Floor, SkipUnder, LateUnder, Start uint64
	Format1LateUnder                   uint64
	// SkippedCut is what borrowed was at the last skip marker with a SkipUnder, or nil if nothing was borrowed since.
	SkippedCut *cut.Cut
	// StartCut is what borrowed was at the member's start, or nil if nothing was borrowed since.
	StartCut *cut.Cut
	// citedBy is an index of the log by which all the cited gaps were cited.
	citedBy uint64
	// Above is above all that was ever skipped.
	Above uint64
}

// SkipMarkers holds the sum that is in effect, and the skip markers on their way to it.
type SkipMarkers struct {
	skipState
	// Queued wait for a commit. Durable ones are on disk, and wait for ApplySkipMarker.
	Queued, Durable []SkipMarker
	// Rewrite is true if the next commit must write both files, and Listed if it must write the first.
	Rewrite, Listed bool
	citing          citing
}

// GivenUp reports whether id was given up. It may have been delivered since.
func (v *skipState) GivenUp(id wire.ID) bool { return v.IDs[id] >= givenUp }

// Before returns the IDs that precede a start from now, in no order.
func (v *skipState) Before() (ids []wire.ID) {
	for id, kind := range v.IDs {
		if kind == BeforeStart {
			ids = append(ids, id)
		}
	}
	return ids
}

// Late reports whether an earlier entry may depend on m, which has come in b.
func (v *skipState) Late(b *wire.Bundle, m *wire.Message) bool {
	return v.GivenUp(b.ID) || v.GivenUp(m.ID) || m.ID.Height < v.LateUnder ||
		m.Format1 && m.ID.Height < v.Format1LateUnder || m.ID.Height < v.Floor && v.Borrowed.CoversMessage(m)
}

// Add applies a skip marker, and returns the IDs that it newly gives up.
func (v *skipState) Add(w SkipMarker) (gaps []wire.ID) {
	if v.IDs == nil {
		v.IDs = map[wire.ID]skipKind{}
	}
	for _, id := range w.Before {
		v.IDs[id] = max(v.IDs[id], BeforeStart)
	}
	for _, id := range w.Gaps {
		if v.IDs[id] == 0 {
			v.IDs[id], v.Above, gaps = givenUp, max(v.Above, id.Height+1), append(gaps, id)
			v.setReason(id, w.Reason)
		} else if w.Reason == Previewed && (v.Reason(id) == SkippedAhead || v.Reason(id) == Declined) {
			v.setReason(id, Previewed)
		}
	}
	v.Gaps, v.Skipped = append(v.Gaps, gaps...), v.Skipped+uint64(len(gaps))
	v.boundGaps()
	v.SkippedCut = v.skippedCutAfter(w)
	if v.StartCut == nil && v.Start > 0 && (w.SkipUnder == 0 || w.Reason.OfSkip()) && w.borrows() {
		before := v.Borrowed.Clone()
		v.StartCut = &before
	}
	v.Borrowed.Merge(w.Cut)
	v.Floor, v.SkipUnder, v.Start = max(v.Floor, w.Floor), max(v.SkipUnder, w.SkipUnder), max(v.Start, w.Start)
	v.LateUnder, v.Above = max(v.LateUnder, w.LateUnder), max(v.Above, w.Floor, w.LateUnder, w.Start)
	v.Format1LateUnder, v.Above = max(v.Format1LateUnder, w.Format1LateUnder), max(v.Above, w.Format1LateUnder)
	if len(v.IDs) > MaxSkipped {
		v.shed(w.Gaps, w.Came)
	}
	return gaps
}

// skippedCutAfter returns the SkippedCut once w is in effect. A skip adds only its own cut. The rest of the borrowed one may be
// left from a skip that a crash has cut short, and no gap stands for that.
func (v *skipState) skippedCutAfter(w SkipMarker) *cut.Cut {
	var next cut.Cut
	switch {
	case w.Reason == SkippedAhead && w.SkipUnder > 0 && v.SkippedCut != nil:
		next = v.SkippedCut.Clone()
		next.Merge(w.Cut)
	case w.Reason == SkippedAhead && w.SkipUnder > 0 && v.SkipUnder <= 1 && v.Borrowed.Top() > 0:
		next = w.Cut.Clone()
	case w.SkipUnder > 0:
		return nil
	case v.SkippedCut == nil && v.SkipUnder > 1 && w.borrows():
		next = v.Borrowed.Clone()
	default:
		return v.SkippedCut
	}
	return &next
}

// shed drops an eighth of the IDs: the highest that are filled, and then the lowest but for those to keep. One of these that is
// cited again is then a gap again.
func (v *skipState) shed(keep []wire.ID, came map[wire.ID]bool) {
	const left = MaxSkipped - MaxSkipped/8
	ids := slices.SortedFunc(maps.Keys(v.IDs), wire.ID.Compare)
	for _, id := range slices.Backward(ids) {
		if len(v.IDs) > left && (v.IDs[id] == filled || came[id]) && !slices.Contains(v.Gaps, id) {
			delete(v.IDs, id)
		}
	}
	for _, id := range ids[:len(v.IDs)-left] {
		if slices.Contains(keep, id) {
			continue
		}
		if v.GivenUp(id) {
			v.LateUnder = max(v.LateUnder, id.Height+1)
		}
		delete(v.IDs, id)
	}
	maps.DeleteFunc(v.reasons, func(id wire.ID, _ Reason) bool { return !v.GivenUp(id) })
}

// Append encodes the file:
//
//	floor | skip under | start | skipped | late under | above | count, IDs (gaps) | (ID | kind[1]) ...
func (v *skipState) Append(b []byte) []byte {
	for _, n := range [...]uint64{v.Floor, v.SkipUnder, v.Start} {
		b = binary.AppendUvarint(b, n)
	}
	return v.AppendFormat2(b)
}

// AppendFormat2 encodes the file of that format, which begins at skipped.
func (v *skipState) AppendFormat2(b []byte) []byte {
	for _, n := range [...]uint64{v.Skipped, v.LateUnder, v.Above} {
		b = binary.AppendUvarint(b, n)
	}
	b = wire.AppendIDs(b, v.Gaps)
	for _, id := range slices.SortedFunc(maps.Keys(v.reasons), wire.ID.Compare) {
		b = append(wire.AppendID(b, id), byte(reasonKinds[v.reasons[id]]))
	}
	for _, id := range slices.SortedFunc(maps.Keys(v.IDs), wire.ID.Compare) {
		b = append(wire.AppendID(b, id), byte(v.IDs[id]))
	}
	for _, id := range v.Unverified {
		b = append(wire.AppendID(b, id), byte(unverified))
	}
	if v.Format1LateUnder > 0 {
		b = append(wire.AppendID(b, wire.ID{Height: v.Format1LateUnder}), byte(format1Late))
	}
	if v.citedBy > 0 {
		b = append(wire.AppendID(b, wire.ID{Height: v.citedBy}), byte(citedThrough))
	}
	return b
}

func ParseSkipState(data []byte, format2 bool) (skipState, bool) {
	r, v := wire.NewReader(data), skipState{IDs: map[wire.ID]skipKind{}}
	if !format2 {
		v.Floor, v.SkipUnder, v.Start = r.Uvarint(), r.Uvarint(), r.Uvarint()
	}
	v.Skipped, v.LateUnder, v.Above = r.Uvarint(), r.Uvarint(), r.Uvarint()
	for range r.Count(MaxGaps) {
		v.Gaps = append(v.Gaps, r.ID())
	}
	for r.Len() > 0 {
		switch id, kind := r.ID(), skipKind(r.Byte()); kind {
		case unverified:
			v.Unverified = append(v.Unverified, id)
		case unspread:
			v.setReason(id, Unspread)
		case declined:
			v.setReason(id, Declined)
		case skippedAhead:
			v.setReason(id, SkippedAhead)
		case previewed:
			v.setReason(id, Previewed)
		case abandoned:
			v.setReason(id, Abandoned)
		case unfollowed:
			v.LateUnder = max(v.LateUnder, id.Height+1)
		case format1Late:
			v.Format1LateUnder = id.Height
		case citedThrough:
			v.citedBy = id.Height
		default:
			if format2 || kind > filled { // that format has a second kind of gap
				kind = min(kind, givenUp)
			}
			v.IDs[id] = kind
		}
	}
	for id := range v.IDs {
		if v.GivenUp(id) && v.Reason(id) == Automatic {
			v.setReason(id, Automatic)
		}
	}
	return v, r.Err() == nil
}

// skipStateFiles need no rank: the first is written first, so it is never the older.
var skipStateFiles = smallfile.Twins{Name: SkipStateName, Rank: func([]byte) uint64 { return 0 }}

// with returns the sum once pending have taken effect. It shares the borrowed cut, unless they add to that.
func (v *SkipMarkers) with(pending []SkipMarker) skipState {
	next := v.skipState
	next.IDs, next.reasons, next.Gaps = maps.Clone(next.IDs), maps.Clone(next.reasons), slices.Clone(next.Gaps)
	if slices.ContainsFunc(pending, SkipMarker.borrows) {
		next.Borrowed = next.Borrowed.Clone()
	}
	for _, w := range pending {
		next.Add(w)
	}
	return next
}

func (w SkipMarker) borrows() bool { return w.Cut.Top() > 0 }

// Stored returns the sum that is on disk.
func (v *SkipMarkers) Stored() skipState { return v.with(v.Durable) }

// SkipMarkerJob is what one commit writes of the skip markers.
type SkipMarkerJob struct {
	count                               int
	skipState, borrowed, skipped, start []byte
	removesSkipped                      bool
	// skippedLast, unless nil, replaces skipped once the rest is written.
	skippedLast []byte
	// listed is the Listed that the job has cleared. Begun is true once it may have changed the file of the IDs.
	listed, begun bool
}

// CutData returns the data of a cut's file, or nil if there is no cut.
func CutData(c *cut.Cut) []byte {
	if c == nil {
		return nil
	}
	return c.Append(nil)
}

// Plan returns the job for a commit that begins now, or nil.
func (v *SkipMarkers) Plan() *SkipMarkerJob {
	v.citing.syncing = len(v.citing.ids)
	if len(v.Queued) == 0 && !v.Rewrite && !v.Listed {
		return nil
	}
	listed := v.Listed
	v.Listed = false
	pending := slices.Concat(v.Durable, v.Queued)
	next, borrows := v.with(pending), v.Rewrite || slices.ContainsFunc(pending, SkipMarker.borrows)
	job := &SkipMarkerJob{count: len(v.Queued), skipState: next.Append(nil), listed: listed}
	if borrows {
		job.borrowed, job.skipped, job.start = next.Borrowed.Append(nil), CutData(next.SkippedCut), CutData(next.StartCut)
	}
	// A new cut may cover messages under an earlier skip. Those are not skipped until the new gaps are on disk too.
	if final := job.skipped; job.borrowed != nil && v.SkipUnder > 1 {
		if job.skipped = CutData(cmp.Or(v.SkippedCut, &v.Borrowed)); !bytes.Equal(job.skipped, final) {
			job.skippedLast = final
		}
	}
	job.removesSkipped = next.SkippedCut == nil && (v.SkippedCut != nil || job.skipped != nil)
	return job
}

// Run writes the borrowed cut before the heights, since it has no effect above the floor. The other cuts limit it, and go first.
func (j *SkipMarkerJob) Run(d framed.Dir) error {
	if j == nil {
		return nil
	}
	if j.start != nil {
		if err := smallfile.Write(d.FS, d.Join(StartName), j.start); err != nil {
			return err
		}
	}
	if j.skipped != nil {
		if err := smallfile.Write(d.FS, d.Join(SkippedName), j.skipped); err != nil {
			return err
		}
	}
	if j.borrowed != nil {
		if err := smallfile.Write(d.FS, d.Join(BorrowedName), j.borrowed); err != nil {
			return err
		}
	}
	j.begun = true
	if err := skipStateFiles.Write(d, j.skipState); err != nil {
		return err
	}
	if j.skippedLast != nil {
		return smallfile.Write(d.FS, d.Join(SkippedName), j.skippedLast)
	}
	if !j.removesSkipped {
		return nil
	}
	if err := framed.Remove(d.FS, d.Join(SkippedName)); err != nil {
		return err
	}
	return d.FS.SyncDir(d.Path)
}

// Finish takes what became of the commit that had the job. One that failed may have stored its skip markers all the same. The next must undo
// that, or a restart would make gaps of what the log has taken since. A disk that had no room is spared that write, since it must go on committing.
func (v *SkipMarkers) Finish(j *SkipMarkerJob, err error) {
	if j == nil {
		return
	}
	undo := !errors.Is(err, disk.ErrFull) && (j.begun || j.listed)
	if v.Listed = v.Listed || err != nil && (undo || len(v.Unverified) > 0); err == nil {
		v.Durable, v.Rewrite = append(v.Durable, v.Queued[:j.count]...), false
	}
	v.Queued = slices.Delete(v.Queued, 0, j.count)
}

// Retract forgets those of the listed gaps that isFalse picks, and reports whether there were any. A gap that has a mark of
// being cited was in effect, so it is true. So are those that a start has yet to store in the present format.
func (v *SkipMarkers) Retract(isFalse func(wire.ID) bool) (retracted bool) {
	v.Gaps = slices.DeleteFunc(v.Gaps, func(id wire.ID) bool {
		if v.Rewrite || v.IDs[id] != givenUp || !isFalse(id) {
			return false
		}
		delete(v.IDs, id)
		delete(v.reasons, id)
		v.Skipped, v.Listed, retracted = v.Skipped-1, true, true
		return true
	})
	return retracted
}

// DropSkips forgets the skips that wait for a commit. Their gaps leave out what the log had, so they are void once it loses any of that.
func (v *SkipMarkers) DropSkips() {
	v.Queued = slices.DeleteFunc(v.Queued, func(w SkipMarker) bool { return w.Reason.OfSkip() })
}

// Load reads the files. If damage has taken one for good, any message under the log's top may be late.
// Older is true if the folder may be of format 1 or 2.
func (v *SkipMarkers) Load(d framed.Dir, names []string, top uint64) (older bool, _ error) {
	stored := slices.Contains(names, SkipStateName) || slices.Contains(names, SkipStateName+smallfile.TwinSuffix)
	data, skipStateErr := skipStateFiles.Read(d, names)
	if !stored {
		data, skipStateErr = smallfile.ReadOptional(d, names, PassedName)
	}
	borrowed, borrowedErr := smallfile.ReadOptional(d, names, BorrowedName)
	skipped, skippedErr := smallfile.ReadOptional(d, names, SkippedName)
	start, startErr := smallfile.ReadOptional(d, names, StartName)
	if err := errors.Join(skipStateErr, borrowedErr, skippedErr, startErr); err != nil {
		return false, err
	}
	var ok bool
	if v.skipState, ok = ParseSkipState(data, !stored); !ok {
		v.skipState = skipState{}
	}
	if !ok && (stored || slices.Contains(names, PassedName)) {
		v.Add(SkipMarker{LateUnder: top})
	}
	if c, err := cut.Parse(borrowed); err == nil {
		v.Borrowed = c
	} else if v.Floor > 1 {
		v.Add(SkipMarker{LateUnder: v.Floor})
	}
	if c, err := cut.Parse(skipped); err == nil && v.Floor > 0 {
		v.SkippedCut = &c
	}
	if c, err := cut.Parse(start); err == nil && v.Start > 0 {
		v.StartCut = &c
	}
	return !stored, nil
}
