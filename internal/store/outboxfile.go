package store

import (
	"encoding/binary"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	outboxName = "outbox"
	// outboxMarkValues counts the values in the outbox's mark: the last synced serial number.
	outboxMarkValues = 1
	// entryOverhead is about the size of an entry's head, in bytes.
	entryOverhead = frameFixed + 4 + len(keyHash{})
	// minGarbage is the least that a rewrite must save, in bytes. It costs a sync: one in 250 sends or so.
	minGarbage = 128 << 10
	// keysPerEntry keeps an entry of retired keys within a scan's window.
	keysPerEntry = 1000
)

// The kinds of frame in the outbox. Entries have serial numbers from 1 up, and stand twice.
const (
	kindSaved     = 1 // an entry whose body is a bundle
	kindEarly     = 2 // the same, for an early note
	kindKeys      = 3 // an entry whose body is retired keys, each with its ID
	kindConfirmed = 4 // no entry: it cancels the one with its serial number
	kindDiscarded = 5 // the same, for a message that was never sent
)

// entryHead is the meta of a frame in the outbox:
//
//	kind[1] | serial | key[20], if any
type entryHead struct {
	kind   byte
	serial uint64
	key    keyHash
}

func (n note) head() entryHead {
	if n.early {
		return entryHead{kindEarly, n.serial, n.key}
	}
	return entryHead{kindSaved, n.serial, n.key}
}

func (h entryHead) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, h.kind), h.serial)
	if h.key != (keyHash{}) {
		b = append(b, h.key[:]...)
	}
	return b
}

func parseEntryHead(meta []byte) (entryHead, bool) {
	r := wire.NewReader(meta)
	h := entryHead{kind: r.Byte(), serial: r.Height()}
	if r.Len() > 0 {
		r.Fill(h.key[:])
	}
	return h, r.Err() == nil && r.Len() == 0
}

// writeEntry writes both copies, or neither.
func (s *Store) writeEntry(t *tail, h entryHead, body []byte) error {
	size := t.size
	for range copies {
		if err := s.appendFrame(t, h.append(beginFrame(s.scratch)), body, nil); err != nil {
			t.cut(size)
			return err
		}
	}
	return nil
}

func (s *Store) outboxPath() string { return path.Join(s.dir, outboxName) }

// writableOutbox creates the file, or opens it again after a rewrite.
func (s *Store) writableOutbox() (err error) {
	switch t := &s.outbox.log; {
	case t.file != nil:
	case t.size == 0:
		err = s.createTail(t, s.outboxPath(), outboxMarkValues)
	default:
		t.file, err = s.fs.Open(s.outboxPath())
	}
	return err
}

// compactOutbox rewrites the file if that is due. No commit may be running. If it fails, the old file
// stays, and the next commit tries again.
func (s *Store) compactOutbox() {
	o := &s.outbox
	if !o.stale && o.garbage < max(minGarbage, o.log.size/2) {
		return
	}
	name := s.outboxPath()
	var durable, end outboxPoint
	err := writeSynced(s.fs, temporary(name), func(file disk.File) (err error) {
		durable, end, err = s.writeOutbox(&tail{file: file})
		return err
	})
	if err != nil {
		return
	}
	release(o.log.file) // Windows renames no open file
	o.log.file = nil
	if s.fs.Rename(temporary(name), name) != nil {
		return
	}
	for i := range o.notes {
		o.notes[i].serial = end.serial - uint64(len(o.notes)-1-i)
	}
	o.serial, o.durable, o.garbage, o.stale = end.serial, durable, 0, false
	o.log, s.namesUnsynced = tail{size: end.size}, true
}

// writeOutbox writes the whole outbox, numbered anew. It returns how far the durable entries go, and all.
func (s *Store) writeOutbox(t *tail) (durable, end outboxPoint, err error) {
	o := &s.outbox
	err = s.appendFrame(t, beginHeader(s.scratch, make([]uint64, outboxMarkValues)), nil, nil)
	write := func(h entryHead, body []byte, isDurable bool) {
		if h.serial = end.serial + 1; err == nil {
			err = s.writeEntry(t, h, body)
		}
		if end = (outboxPoint{h.serial, t.size}); isDurable {
			durable = end
		}
	}
	end.size = t.size
	for keys := range slices.Chunk(o.retired, keysPerEntry) {
		var body []byte
		for _, key := range keys {
			body = wire.AppendID(append(body, key[:]...), o.keys[key])
		}
		write(entryHead{kind: kindKeys}, body, true)
	}
	for i, n := range o.notes {
		isDurable := n.serial <= o.durable.serial
		n.early = n.early && !isDurable
		write(n.head(), o.bundles[i].Raw, isDurable)
	}
	s.mark(t, durable.serial)
	return durable, end, err
}
