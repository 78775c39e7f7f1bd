package store

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// recoverLog scans segments for as long as each follows the last, and leaves an active one.
func (s *Store) recoverLog(next logfile.Origin, visit recordVisitor) error {
	for {
		g := newSegment(next.Number, next.Start)
		s.segments = append(s.segments, g)
		if err := s.recoverSegment(g, visit); err != nil {
			return err
		}
		if g.Records == 0 {
			break
		}
		if len(s.segments)-s.sealed > 1 {
			before := s.segments[len(s.segments)-2]
			before.log.Close()
			before.table.Evict(0)
		}
		g.heads, next = slices.Clone(s.heads), g.Next()
	}
	// The last one is empty. The one before takes more records unless it is sealed.
	if len(s.segments)-s.sealed > 1 {
		s.segments = s.segments[:len(s.segments)-1]
		s.active().heads = nil
	}
	return nil
}

// recoverSegment scans g's log, cuts off what it cannot use, and syncs the rest.
func (s *Store) recoverSegment(g *segment, visit recordVisitor) error {
	name := s.name(g.Number, logfile.LogSuffix)
	file, err := s.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	g.log.File = file
	scan := scanner{store: s, segment: g, Window: framed.NewWindow(file), live: true, visit: visit}
	mark, headless, err := logMarkIn(scan.Window, name)
	if err != nil {
		return err
	}
	scan.synced, scan.syncedLink = int64(mark[0]), logfile.Link{Index: mark[1], Chain: mark[2]}
	g.Oldest = int64(mark[3])
	g.Newest, scan.syncedArrival = logfile.ParseNewest(mark[4])
	if err := scan.run(); err != nil {
		return err
	}
	s.damaged = append(s.damaged, scan.damaged...)
	followed := hasFrameAfter(scan.Window, g.Size)
	if !s.options.KnowsRead && mayHoldRecord(scan.Window, max(g.Size, framed.HeaderSize(logfile.LogMarkValues))) {
		s.shortened = max(s.shortened, MaybeShortened)
	}
	if scan.Err != nil {
		return scan.Err
	}
	// Without its header, any record in the file may have been synced.
	cut := g.Size < scan.synced && g.End.Link() != scan.syncedLink || headless && followed
	if cut {
		s.shortened = Shortened
	}
	// A file after the active one may be intact and only follow a gap, so removeLeftovers decides about it.
	if g.Records == 0 && len(s.segments)-s.sealed > 1 {
		g.log.Close()
		return nil
	}
	// A full disk must not keep the node from starting, nor hide the loss, nor cost the records that follow the damage.
	if !s.mayCut() || cut && followed && s.failed(s.copyRemnant(file, g.Number)) != nil {
		defer g.log.Close()
		s.lost, s.unsettled = true, s.unsettled || g.Size > scan.synced
		return file.Sync()
	}
	if g.Records == 0 {
		g.log.Close()
		return s.files().RemoveDurably(name)
	}
	if err := s.adopt(&g.log, scan.synced, g.Size); err != nil {
		return err
	}
	if g.Size != scan.synced {
		s.date(g)
		g.log.Mark(g.Mark()...)
	}
	return nil
}

// hasFrameAfter reports whether a good head starts in a log past the end of its header, and past offset.
func hasFrameAfter(w *framed.Window, offset int64) bool {
	_, next := w.Next(max(offset, framed.HeaderSize(logfile.LogMarkValues))+1, w.Size)
	return next < w.Size
}

// logMarkIn returns the mark in a log's header. It is all zeros if the header is torn or damaged.
func logMarkIn(w *framed.Window, name string) (mark [logfile.LogMarkValues]uint64, headless bool, err error) {
	mark[0] = math.MaxUint64
	err = w.Header(name, mark[:])
	if headless = mark[0] == math.MaxUint64; headless {
		mark[0] = 0
	}
	return mark, headless, err
}

// A power loss can take the last mark, so the app may have read records past the one that Open finds. If such a record is
// bad, it may be torn or damaged. Only a file that ends inside it shows that no sync has covered it.

// leastRecord is less than any record takes, since its head has an ID and its bundle a key and a signature.
const leastRecord = framed.Fixed + wire.HashSize + ed25519.PublicKeySize + ed25519.SignatureSize

// mayHoldRecord reports whether a whole record may once have stood at offset.
func mayHoldRecord(w *framed.Window, offset int64) bool {
	if f, ok := w.Frame(offset); ok {
		return f.Body.End() <= w.Size
	}
	return w.Size-offset >= leastRecord
}

// No later Open can see a loss in files that have been repaired. So the owner stores what was found before any repair,
// and hands it to each Open until it has acted on it. A start that is interrupted then ends as it would have.

// Shortening says whether a log was once longer.
type Shortening uint8

// The shortenings, in ascending order.
const (
	Intact Shortening = iota
	// MaybeShortened is for an end that may be a torn write as well as damage.
	MaybeShortened
	Shortened
)

// noteRoom is how much of the reserve is freed at a time for the owner's note.
const noteRoom = 16 << 10

// mayCut reports whether the owner has stored the loss that Open has found so far, if any. Otherwise the log is Lost,
// and its files must stay as they are.
func (s *Store) mayCut() bool {
	if s.shortened <= s.noted || s.options.BeforeCut == nil {
		return true
	}
	note := func() error { return s.options.BeforeCut(s.shortened) }
	err := note()
	if errors.Is(err, disk.ErrFull) && s.options.Reserve != nil { // a log that is Lost cannot be sealed, and so not trimmed
		err = s.options.Reserve.Draw(noteRoom, 0, note)
	}
	if s.failed(err) != nil {
		s.lost = true
		return false
	}
	s.noted = s.shortened
	return true
}

// adopt makes the first size bytes of a file that Open found durable, and drops the rest. It syncs even a
// file that matches its mark, since the last run may have cut it and then been killed.
//
// The bytes past marked may be those of a sync that failed. The system then shows them, and the next sync succeeds
// without writing them. So they are written again: at once, or on a full or read-only disk by the next write or probe.
func (s *Store) adopt(t *framed.Tail, marked, size int64) error {
	t.Size, t.Excess = size, t.File.Size() > size
	pastMark := framed.Extent{Offset: uint32(marked), Length: uint32(max(0, size-marked))}
	err := t.Truncate()
	if err == nil {
		err = t.WriteAgain(pastMark)
	}
	if mustWait(err) {
		t.InDoubt, t.Excess = pastMark, true
		s.unsettled = s.unsettled || pastMark.Length > 0
		_ = s.failed(err)
	} else if err != nil {
		return err
	}
	changed := t.Unsynced
	if t.Unsynced = false; pastMark.Length > 0 { // these are most likely the bytes of the sync that failed first
		return t.File.Sync()
	}
	if changed {
		return s.excuseSync(t.File.Sync())
	}
	return s.syncFound(t.File.Sync)
}

// mustWait reports whether a write has failed because the disk is full or read-only.
func mustWait(err error) bool { return errors.Is(err, disk.ErrFull) || disk.RefusesWrites(err) }

// A start on a disk that takes no writes or syncs cannot make what it finds durable: it may be only in the system's cache.
// The app may read it, since it may have done so before. But no other member may count on this copy.

// Unsettled reports whether that is so. It ends with the first probe that has written and synced all that was in doubt.
func (s *Store) Unsettled() bool { return s.unsettled }

// syncFound syncs what Open has found and left as it was.
func (s *Store) syncFound(sync func() error) error {
	if s.options.Synced {
		return nil
	}
	return s.excuseSync(sync())
}

// excuseSync takes the result of one of Open's syncs, of files with nothing past their marks. A volume that has turned
// read-only after an error refuses every sync, and must still be read.
func (s *Store) excuseSync(err error) error {
	if disk.RefusesWrites(err) {
		s.unsettled, s.namesUnsynced = true, true
		_ = s.failed(err)
		return nil
	}
	return err
}
