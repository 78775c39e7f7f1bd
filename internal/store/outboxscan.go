package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// outboxScanner replays the outbox's file.
type outboxScanner struct {
	*window
	store *Store
	// synced is the serial number in the mark.
	synced uint64
	// seen counts the good copies of the last entry.
	seen int
}

func (s *Store) recoverOutbox() error {
	o := &s.outbox
	file, err := s.fs.Open(s.outboxPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	o.log.file = file
	scan := outboxScanner{window: newWindow(file), store: s, seen: copies}
	var mark [outboxMarkValues]uint64
	if err := scan.header(s.outboxPath(), mark[:]); err != nil {
		return err
	}
	scan.synced = mark[0]
	if o.log.size = scan.run(); scan.err != nil {
		return scan.err
	}
	o.stale = o.stale || scan.seen < copies
	if o.serial < scan.synced {
		scan.skipTo(scan.synced)
	}
	if o.log.size > file.Size() { // not even a header
		*o = outbox{}
		return file.Close()
	}
	o.durable = o.point()
	if err := o.log.adopt(o.log.size); err != nil {
		return err
	}
	if o.serial != scan.synced {
		s.mark(&o.log, o.serial)
	}
	return nil
}

// run returns the end of the last frame that counts.
func (c *outboxScanner) run() (size int64) {
	size = headerSize(outboxMarkValues)
	for from := size; ; {
		f, offset := c.seek(from, c.size)
		if offset == c.size {
			return size
		}
		from = min(f.body.end(), c.size)
		h, ok := parseEntryHead(f.meta)
		body, intact := c.body(f.body)
		if !ok || !intact {
			continue
		}
		if !c.replay(h, body) {
			return size
		}
		c.store.outbox.stale = c.store.outbox.stale || offset != size
		size = from
	}
}

// replay returns false for an entry of a commit that never finished, and that lacks what it follows.
func (c *outboxScanner) replay(h entryHead, body []byte) bool {
	o := &c.store.outbox
	switch {
	case h.kind == kindConfirmed || h.kind == kindDiscarded:
		c.cancel(h.serial, h.kind)
		return true
	case h.serial <= o.serial:
		c.seen++
		return true
	case h.serial > o.serial+1 && h.serial > c.synced+1:
		return false
	}
	c.skipTo(h.serial - 1)
	if h.kind == kindKeys {
		o.replayKeys(body)
	} else if !c.save(h, body) {
		return false
	}
	o.serial, c.seen = h.serial, 1
	return true
}

// skipTo counts the entries through serial that were synced and are not there.
func (c *outboxScanner) skipTo(serial uint64) {
	if o := &c.store.outbox; serial > o.serial {
		o.lost, o.serial, o.stale = o.lost+int(serial-o.serial), serial, true
	}
}

func (c *outboxScanner) cancel(serial uint64, kind byte) {
	o := &c.store.outbox
	if i, found := slices.BinarySearchFunc(o.notes, serial, func(n note, serial uint64) int { return cmp.Compare(n.serial, serial) }); found {
		o.cancel(i, kind)
		return
	}
	if serial <= c.synced {
		c.skipTo(serial)
		o.lost = max(o.lost-1, 0) // that one was no loss
	}
}

func (c *outboxScanner) save(h entryHead, body []byte) bool {
	s := c.store
	b, err := s.options.Codec.Parse(s.options.Channel, body)
	if err != nil {
		c.skipTo(h.serial)
		return true
	}
	if h.kind == kindEarly && h.serial > c.synced && slices.ContainsFunc(b.Cites, c.lacks) {
		return false
	}
	s.outbox.add(b, note{serial: h.serial, key: h.key})
	return true
}

// lacks reports whether id is surely in neither the log nor the outbox.
func (c *outboxScanner) lacks(id wire.ID) bool {
	for _, b := range slices.Backward(c.store.outbox.bundles) {
		if b.ID == id {
			return false
		}
	}
	verdict, err := c.store.lookup(id)
	if err != nil && !errors.Is(err, ErrDamaged) {
		c.err = err
	}
	return verdict == Absent
}

func (o *outbox) replayKeys(body []byte) {
	for r := wire.NewReader(body); r.Len() > 0; {
		var key keyHash
		r.Fill(key[:])
		if id := r.ID(); r.Err() == nil {
			o.remember(key, id)
			o.retire(key)
		}
	}
}
