package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// maxDamaged bounds the list of damaged records that reads add to. The others are met again later.
const maxDamaged = 1024

// damage is a record whose bundle must be fetched again.
type damage struct {
	at spot
	id wire.ID
}

func (s *Store) damageAt(at spot) int {
	return slices.IndexFunc(s.damaged, func(d damage) bool { return d.at == at })
}

func (s *Store) noteDamage(at spot, id wire.ID) {
	t := at.segment.table
	opaque := t != nil && slices.Contains(t.opaque, uint16(at.record))
	if s.damageAt(at) < 0 && (opaque || len(s.damaged) < maxDamaged) {
		s.damaged = append(s.damaged, damage{at, id})
	}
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

// Mend writes a verified bundle over its damaged record, durably. Every position stays valid. It does
// nothing if b is not among Damaged.
func (s *Store) Mend(b *wire.Bundle) error {
	i := slices.IndexFunc(s.damaged, func(d damage) bool { return d.id == b.ID })
	if i < 0 {
		return nil
	}
	at := s.damaged[i].at
	p, err := s.place(at.segment, at.record)
	if err == nil {
		err = s.overwrite(s.name(at.segment.number, logSuffix), b.Raw, int64(p.body.offset))
	}
	if s.failed(err) != nil {
		return fmt.Errorf("mending bundle %v: %w", b.ID, err)
	}
	s.archive().log.close()
	s.clearDamage(at, b)
	return nil
}

// overwrite opens the file anew, because a sync through the commit's handle could use up an error that
// the commit must see.
func (s *Store) overwrite(name string, data []byte, offset int64) error {
	file, err := s.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.fs.Create(name)
		s.namesUnsynced = true
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, offset); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
