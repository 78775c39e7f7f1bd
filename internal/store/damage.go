package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// maxDamaged bounds the list of damaged records that reads add to, at as many as are fetched at once. It is
// refilled as they are mended.
const maxDamaged = 256

// damage is a record whose bundle must be fetched again.
type damage struct {
	at spot
	id wire.ID
}

// mending is a log file that Mend has written to and not yet synced.
type mending struct {
	file    disk.File
	records []damage
}

func indexOfSpot(all []damage, at spot) int {
	return slices.IndexFunc(all, func(d damage) bool { return d.at == at })
}

func (s *Store) damageAt(at spot) int { return indexOfSpot(s.damaged, at) }

func (s *Store) noteDamage(at spot, id wire.ID) {
	t := at.segment.table
	opaque := t != nil && slices.Contains(t.opaque, uint16(at.record))
	if s.damageAt(at) < 0 && (opaque || len(s.damaged) < maxDamaged) {
		s.damaged = append(s.damaged, damage{at, id})
	}
}

// suspect has all of a segment's records looked at, so that a lost stretch is fetched at once and whole.
func (s *Store) suspect(g *segment) {
	if g.table == nil && !slices.ContainsFunc(s.suspects, func(at spot) bool { return at.segment == g }) {
		s.suspects = append(s.suspects, spot{g, 0})
	}
}

// noteFindings lists the damage that a survey of g has met.
func (s *Store) noteFindings(g *segment, found findings) {
	for _, d := range found.damaged {
		s.noteDamage(spot{g, d.at.record}, d.id)
	}
	if !found.whole {
		s.suspect(g)
		s.inspect()
	}
}

func (s *Store) damagedIn(g *segment) bool {
	return slices.ContainsFunc(s.damaged, func(d damage) bool { return d.at.segment == g })
}

// inspect reads on through the suspect segments while the list of damaged records has room.
func (s *Store) inspect() {
	for len(s.suspects) > 0 && len(s.damaged) < maxDamaged {
		at := s.suspects[0]
		p, err := s.place(at.segment, at.record)
		if s.suspects[0].record++; err != nil || at.record+1 == at.segment.records {
			s.suspects = s.suspects[1:]
		}
		if err == nil && s.readBody(at.segment, &p) == nil {
			s.noteDamage(at, p.id)
		}
	}
}

// forgetDamage drops the notes on records that are no longer in the log.
func (s *Store) forgetDamage(gone func(spot) bool) {
	s.damaged = slices.DeleteFunc(s.damaged, func(d damage) bool { return gone(d.at) })
	s.suspects = slices.DeleteFunc(s.suspects, gone)
}

// clearDamage notes that a record's bundle, b, can be read.
func (s *Store) clearDamage(at spot, b *wire.Bundle) {
	i := s.damageAt(at)
	if i < 0 {
		return
	}
	s.damaged = slices.Delete(s.damaged, i, i+1)
	t := at.segment.table
	if t == nil {
		return
	}
	if i := slices.Index(t.opaque, uint16(at.record)); i >= 0 {
		t.opaque, t.records[at.record].contents = slices.Delete(t.opaque, i, i+1), b.Contents
		t.addSpan(at.record)
		if at.segment != s.active() {
			s.choresDue, s.indexDue = true, true
		}
	}
	// Open could not see what b covers.
	skipped := t.records[at.record].skips
	s.heads = uncovered(s.heads, b, skipped)
	if at.record < s.durableRecords(at.segment) {
		s.durableHeads = uncovered(s.durableHeads, b, skipped)
	}
}

// Damaged returns the bundles whose records are known to be bad. They still count as delivered. Open
// finds those in the last segment, and reads find the others.
func (s *Store) Damaged() []wire.ID {
	var ids []wire.ID
	for _, d := range s.damaged {
		ids = append(ids, d.id)
	}
	return ids
}

// IsDamaged reports whether id is among Damaged.
func (s *Store) IsDamaged(id wire.ID) bool { return s.damageOf(id) >= 0 }

func (s *Store) damageOf(id wire.ID) int {
	return slices.IndexFunc(s.damaged, func(d damage) bool { return d.id.Height == id.Height && d.id == id })
}

// Mend writes a verified bundle over its damaged record. Every position stays valid. It does nothing if b
// is not among Damaged. The record is Durable again after the next commit, or at once if it was the last.
func (s *Store) Mend(b *wire.Bundle) error {
	i := s.damageOf(b.ID)
	if i < 0 {
		return nil
	}
	d := s.damaged[i]
	if err := s.failed(s.overwrite(d, b)); err != nil {
		return fmt.Errorf("mending bundle %v: %w", b.ID, err)
	}
	s.archive().log.close()
	s.clearDamage(d.at, b)
	s.choresDue = true
	if s.inspect(); len(s.damaged) == 0 {
		return s.syncMended()
	}
	return nil
}

// overwrite opens the file anew, because a sync through the commit's handle could use up an error that
// the commit must see.
func (s *Store) overwrite(d damage, b *wire.Bundle) error {
	m, g := &s.mending, d.at.segment
	if len(m.records) > 0 && m.records[0].at.segment != g {
		if err := s.syncMended(); err != nil {
			return err
		}
	}
	p, err := s.place(g, d.at.record)
	if err != nil {
		return err
	}
	if len(m.records) == 0 {
		release(m.file)
		name := s.name(g.number, logSuffix)
		if m.file, err = s.fs.Open(name); errors.Is(err, fs.ErrNotExist) {
			m.file, err = s.fs.Create(name)
			s.namesUnsynced = true
		}
		if err != nil {
			return err
		}
	}
	if _, err := m.file.WriteAt(b.Raw, int64(p.body.offset)); err != nil {
		return err
	}
	m.records = append(m.records, d)
	if g.table != nil {
		return nil
	}
	// The heads around it may have gone too, and the log must be able to stand in for its index again.
	if err := s.rewriteHead(d.at, b); err != nil || d.at.record+1 == g.records {
		return err
	}
	if next := (spot{g, d.at.record + 1}); s.damageAt(next) < 0 {
		if following, err := s.load(next); err == nil {
			return s.rewriteHead(next, following)
		}
	}
	return nil
}

// rewriteHead writes a sealed record's head from the index, and with the first the file's header.
func (s *Store) rewriteHead(at spot, b *wire.Bundle) error {
	g, x := at.segment, s.index(at.segment)
	before, previous := place{body: extent{offset: uint32(headerSize(logMarkValues))}, chain: g.start.chain}, int64(0)
	if at.record > 0 {
		before, _ = x.place(at.record - 1)
		previous, _ = x.arrival(at.record - 1)
	}
	p, _ := x.place(at.record)
	arrived, _ := x.arrival(at.record)
	skipped, err := s.skipsOf(at, b)
	if err != nil || x.err != nil {
		return nil //nolint:nilerr // the index is bad too, and the next read sees to that
	}
	h := recordHead{b.Solo(), b.ID, link{p.after, before.chain}, p.chain, int(p.through - p.after), arrived, previous, skipped}
	head := h.append(beginFrame(nil))
	if endFrame(head, before.body.end(), b.Raw).offset != p.body.offset {
		return nil
	}
	if at.record == 0 {
		s.mark(&tail{file: s.mending.file}, g.mark()...)
	}
	_, err = s.mending.file.WriteAt(head, before.body.end())
	return err
}

// syncMended makes the mended records durable, or lists them as damaged again.
func (s *Store) syncMended() error {
	m := s.mending
	if s.mending = (mending{}); m.file == nil {
		return nil
	}
	err := errors.Join(m.file.Sync(), m.file.Close())
	if err != nil {
		for _, d := range m.records {
			s.noteDamage(d.at, d.id)
		}
	}
	return s.failed(err)
}
