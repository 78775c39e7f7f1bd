package store

import (
	"cmp"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// MaxOutboxBytes is the most that an outbox may hold, and so the most that can be unconfirmed.
const MaxOutboxBytes = 16 << 20

// recoverOutbox reads the outbox. What damage has taken from it comes from the spare, and failing that from
// the log: a message counts as confirmed only where a file says so.
func (s *Store) recoverOutbox(ownInLog bool) error {
	o := &s.outbox
	var spare outbox
	first, firstErr := s.scanOutbox(outboxName, o)
	second, secondErr := s.scanOutbox(spareName, &spare)
	if o.spare = spare.log; firstErr != nil || secondErr != nil {
		return errors.Join(firstErr, secondErr)
	}
	if !first.exists && !second.exists && !ownInLog {
		return nil
	}
	if err := s.adoptOutbox(first); err != nil {
		return err
	}
	// The spare takes more only if it is in step, and has no torn tail.
	if !second.whole() || spare.stale || spare.serial != o.serial || len(spare.bundles) != len(o.bundles) || o.spare.size != o.spare.file.Size() {
		o.spare.close()
		o.stale = true
	}
	o.durable = o.point()
	if first.whole() {
		return nil
	}
	count := len(o.bundles)
	first.take(second)
	if second.whole() && spare.serial >= first.synced {
		o.lost = 0
	} else {
		// Each file's count includes what the other had.
		o.lost = max(0, o.lost-(len(o.bundles)-count), min(o.lost, spare.lost))
		if !first.exists || !first.marked {
			o.lost = spare.lost
		}
		count = len(o.bundles)
		if err := s.returnOwn(first); err != nil {
			return err
		}
		o.lost = max(0, o.lost-(len(o.bundles)-count))
	}
	if o.stale = true; first.added {
		o.sortByHeight()
		o.rescued = true
		_ = s.failed(s.compactOutbox()) // the node reads and sends what it has, even on a full disk
	}
	return nil
}

// adoptOutbox makes what the scan found in the outbox's log durable.
func (s *Store) adoptOutbox(scan *outboxScanner) error {
	o := &s.outbox
	if o.log.file == nil {
		return nil
	}
	if err := o.log.adopt(o.log.size); err != nil {
		return err
	}
	if o.serial != scan.synced {
		s.mark(&o.log, o.serial)
	}
	return nil
}

// take adds what only the other file has.
func (c *outboxScanner) take(other *outboxScanner) {
	o := c.outbox
	o.since = max(o.since, other.outbox.since)
	for i, b := range other.outbox.bundles {
		c.restore(b, other.outbox.notes[i].key)
	}
	for id := range other.known {
		c.known[id] = true
	}
	for _, key := range other.outbox.retired {
		if _, has := o.uses[key]; !has {
			o.remember(key, other.outbox.uses[key])
			o.retired, c.added = append(o.retired, key), true
		}
	}
}

// restore adds a message as durable, unless a file has accounted for it.
func (c *outboxScanner) restore(b *wire.Bundle, key keyHash) {
	if !c.known[b.ID] {
		c.known[b.ID], c.added = true, true
		c.outbox.add(b, note{key: key})
	}
}

// returnOwn restores this node's messages in the log that no file accounts for, as far back as an outbox reaches.
func (s *Store) returnOwn(scan *outboxScanner) error {
	for _, key := range s.outbox.retired {
		scan.known[s.outbox.uses[key].id] = true
	}
	var own []*wire.Bundle
	var bytes int
	for _, g := range slices.Backward(s.segments) {
		if g.end.last.Index <= s.outbox.since || bytes > MaxOutboxBytes {
			break
		}
		var found []*wire.Bundle
		_, err := s.survey(&g.summary, func(_ int, b *wire.Bundle, skipped *skips) {
			for i := range b.Messages {
				if m := &b.Messages[i]; m.Author == s.options.Author && !skipped.has(i) && !scan.known[m.ID] {
					found = append(found, m.Alone())
				}
			}
		})
		if err != nil {
			return err
		}
		for _, b := range slices.Backward(found) {
			if s.indexBefore(b.ID) >= s.outbox.since && bytes <= MaxOutboxBytes {
				own, bytes = append(own, b), bytes+len(b.Raw)
			}
		}
	}
	for _, b := range slices.Backward(own) {
		scan.restore(b, keyHash{})
	}
	return nil
}

// indexBefore returns the index of the entry before the record that holds id, or the end if none does.
func (s *Store) indexBefore(id wire.ID) uint64 {
	at, err := s.find(&id)
	if at.segment == nil && err == nil {
		return s.End().Index
	}
	if at.segment != nil {
		if p, err := s.place(at.segment, at.record); err == nil {
			return min(p.after, s.End().Index)
		}
	}
	return s.outbox.since
}

// sortByHeight puts each message after those that it depends on.
func (o *outbox) sortByHeight() {
	notes := make(map[wire.ID]note, len(o.notes))
	for i, b := range o.bundles {
		notes[b.ID] = o.notes[i]
	}
	slices.SortStableFunc(o.bundles, func(a, b *wire.Bundle) int { return cmp.Compare(a.ID.Height, b.ID.Height) })
	for i, b := range o.bundles {
		o.notes[i] = notes[b.ID]
	}
}

// holdsOwn reports whether b has a message by this node's key.
func (s *Store) holdsOwn(b *wire.Bundle) bool {
	for i := range b.Messages {
		if b.Messages[i].Author == s.options.Author {
			return true
		}
	}
	return false
}
