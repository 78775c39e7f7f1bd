package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	outboxName = "outbox"
	spareName  = "spare"
	// outboxMarkValues counts the values in the outbox's mark: the last synced serial number.
	outboxMarkValues = 1
	// entryOverhead is about the size of an entry's head, in bytes.
	entryOverhead = frameFixed + 4 + len(keyHash{})
	// minGarbage is the least that a rewrite must save, in bytes. It costs a sync: one in 250 sends or so.
	minGarbage = 128 << 10
	// keysPerEntry keeps an entry of retired keys within a scan's window.
	keysPerEntry = 1000
)

// The kinds of frame in the outbox. Entries have serial numbers from 1 up, and stand twice in its log.
const (
	kindSaved     = 1 // an entry whose body is a bundle
	kindEarly     = 2 // the same, for an early note
	kindKeys      = 3 // an entry whose body is retired keys, each with its ID; only in format 1
	kindConfirmed = 4 // no entry: it cancels the one with its serial number
	kindDiscarded = 5 // the same, for a message that was never sent
	kindKeyRows   = 6 // an entry whose body is retired keys, as rows of a key table
	kindSince     = 7 // an entry whose body is the outbox's since, through and strays
	kindThrough   = 8 // no entry: its body is a later through
	kindStrays    = 9 // an entry like kindKeyRows, whose rows are strays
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

// writeEntry writes so many copies, or none.
func (s *Store) writeEntry(t *tail, times int, h entryHead, body []byte) error {
	size := t.size
	for range times {
		if err := s.appendFrame(t, h.append(beginFrame(s.scratch)), body, nil); err != nil {
			t.cut(size)
			return err
		}
	}
	return nil
}

// writeSpare adds a frame to the spare. One that falls out of step waits for the next rewrite.
func (s *Store) writeSpare(h entryHead, body []byte) {
	if o := &s.outbox; o.spare.file == nil || s.writeEntry(&o.spare, 1, h, body) != nil {
		o.spare.close()
		o.stale = true
	}
}

func (s *Store) outboxPath() string { return s.path(outboxName) }

// writableOutbox creates the files, or opens the log again after a rewrite.
func (s *Store) writableOutbox() (err error) {
	switch o := &s.outbox; {
	case o.rescued:
		s.choresDue = true
		return cmp.Or(s.fault, errRescued)
	case o.log.file != nil:
	case o.log.size == 0:
		if err = s.createTail(&o.log, s.outboxPath(), outboxMarkValues); err == nil {
			o.spare.close()
			_ = s.createTail(&o.spare, s.path(spareName), outboxMarkValues) // writeSpare sees to a failure
		}
	default:
		o.log.file, err = s.fs.Open(s.outboxPath())
	}
	return err
}

var errRescued = fmt.Errorf("%w: the outbox has yet to be written anew", ErrDamaged)

// outboxHoldsTrimmed reports whether the outbox's files may still hold the text of a confirmed message that
// retention has removed from the log. A rewrite is then due, unless a backup is reading them.
func (s *Store) outboxHoldsTrimmed() bool {
	return s.frozen == 0 && s.First().Index > 0 && s.outbox.lowestDead > 0 && s.outbox.lowestDead <= s.segments[0].start.top
}

// compactOutbox rewrites the files if that is due. No commit may be running. If it fails, the old ones
// stay, and the next commit tries again.
func (s *Store) compactOutbox() error {
	o := &s.outbox
	if s.frozen > 0 || !o.stale && !s.outboxHoldsTrimmed() && o.garbage < max(minGarbage, o.log.size/2) {
		return nil
	}
	name, since := s.outboxPath(), s.End().Index
	for _, b := range o.bundles {
		since = min(since, s.indexBefore(b.ID))
	}
	var durable, end outboxPoint
	err := writeSynced(s.fs, temporary(name), func(file disk.File) (err error) {
		durable, end, err = s.writeOutbox(&tail{file: file}, copies, since)
		return err
	})
	if err != nil {
		return err
	}
	release(o.log.file) // Windows renames no open file
	o.log.file = nil
	if err := s.fs.Rename(temporary(name), name); err != nil {
		return err
	}
	// The old spare may be all that holds a rescued entry, until the new name is durable.
	if o.rescued {
		if err := s.fs.SyncDir(s.dir); err != nil {
			return err
		}
	}
	durable.spare = s.rewriteSpare(since)
	for i := range o.notes {
		o.notes[i].serial = end.serial - uint64(len(o.notes)-1-i)
	}
	o.serial, o.durable, o.since, o.garbage, o.stale, o.rescued = end.serial, durable, since, 0, false, false
	o.through, o.lowestDead = s.End().Index, 0
	o.log, s.namesUnsynced = tail{size: end.size}, true
	return nil
}

// rewriteSpare returns how far the durable entries go in it. After a failure there is none.
func (s *Store) rewriteSpare(since uint64) int64 {
	t := &s.outbox.spare
	t.close()
	file, err := s.fs.Create(s.path(spareName))
	if err != nil {
		return 0
	}
	t.file = file
	durable, _, err := s.writeOutbox(t, 1, since)
	if err != nil {
		t.close()
		_ = remove(s.fs, s.path(spareName)) // what is left has no mark, so Open will not rely on it
	}
	return durable.size
}

// writeOutbox writes the whole outbox, numbered anew. It returns how far the durable entries go, and all.
func (s *Store) writeOutbox(t *tail, times int, since uint64) (durable, end outboxPoint, err error) {
	o := &s.outbox
	err = s.appendFrame(t, beginHeader(s.scratch, make([]uint64, outboxMarkValues)), nil, nil)
	write := func(h entryHead, body []byte, isDurable bool) {
		if h.serial = end.serial + 1; err == nil {
			err = s.writeEntry(t, times, h, body)
		}
		if end = (outboxPoint{serial: h.serial, size: t.size}); isDurable {
			durable = end
		}
	}
	indexes := binary.AppendUvarint(binary.AppendUvarint(nil, since), s.End().Index)
	write(entryHead{kind: kindSince}, append(indexes, boolByte(o.strays)), true)
	for keys := range slices.Chunk(o.retired, keysPerEntry) {
		var body []byte
		for _, key := range keys {
			body = o.uses[key].appendRow(body, key)
		}
		write(entryHead{kind: kindKeyRows}, body, true)
	}
	for i, n := range o.notes {
		isDurable := n.serial <= o.durable.serial
		n.early = n.early && !isDurable
		write(n.head(), o.bundles[i].Raw, isDurable)
	}
	if err == nil {
		s.mark(t, durable.serial)
	}
	return durable, end, err
}
