package store

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"kestrel.example/skein/internal/format/wire"
)

const (
	outboxName = "outbox"
	spareName  = "spare"
	// outboxMarkValues counts the values in the outbox's mark. Its one value holds two serial numbers of serialBits each:
	// above, one up to which all messages are confirmed, or 0; below, the last that is synced.
	outboxMarkValues, serialBits = 1, 32
	// entryOverhead is about the size of an entry's head, in bytes.
	entryOverhead = frameFixed + 4 + len(keyHash{})
)

// The kinds of frame in the outbox. Entries have serial numbers from 1 up, and stand twice in its log.
const (
	kindSaved     = 1  // an entry whose body is a bundle
	kindEarly     = 2  // the same, saved while the log was not all durable; only in formats 1 and 2
	kindKeys      = 3  // an entry whose body is retired keys, each with its ID; only in format 1
	kindConfirmed = 4  // no entry: it cancels the one with its serial number
	kindDiscarded = 5  // the same, for a message that was never sent; only in formats 2 and 3
	kindKeyRows   = 6  // an entry whose body is retired keys, as rows of a key table
	kindSince     = 7  // an entry whose body is the outbox's since, through and strays
	kindThrough   = 8  // no entry: its body is a later through
	kindOldStrays = 9  // kindStrays with rows by nonce; only in formats 2 to 4
	kindFollows   = 10 // kindEarly with the log's last index and its chain at the time, as a position
	kindWrapper   = 11 // no entry: its body is a bundle that saved messages may cite
	kindStrays    = 12 // an entry like kindKeyRows, whose rows are strays
	kindErased    = 13 // an entry that was saved and confirmed: its body is a row of a key table, and zeros
)

// entryHead is the meta of a frame in the outbox:
//
//	kind[1] | serial | index and hash[8] of a position, for kindFollows | key[20], if any
type entryHead struct {
	kind    byte
	serial  uint64
	key     keyHash
	follows Position
}

func (h entryHead) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, h.kind), h.serial)
	if h.kind == kindFollows {
		b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, h.follows.Index), h.follows.Hash)
	}
	if h.key != (keyHash{}) {
		b = append(b, h.key[:]...)
	}
	return b
}

func parseEntryHead(meta []byte) (entryHead, bool) {
	r := wire.NewReader(meta)
	h := entryHead{kind: r.Byte(), serial: r.Height()}
	if h.kind == kindFollows {
		h.follows = Position{r.Uvarint(), r.Uint64()}
	}
	if r.Len() > 0 {
		r.Fill(h.key[:])
	}
	return h, r.Err() == nil && r.Len() == 0
}

// outboxFrame is a frame of the outbox's files.
type outboxFrame struct {
	entryHead
	body []byte
}

// isEntry reports whether the frame has a serial number of its own. The others stand once and need no sync.
func (h entryHead) isEntry() bool {
	return h.kind != kindConfirmed && h.kind != kindDiscarded && h.kind != kindThrough && h.kind != kindWrapper
}

// appendEntries writes all the frames or none, each entry in that many copies.
func (t *tail) appendEntries(times int, frames ...outboxFrame) error {
	size := t.size
	for _, f := range frames {
		for n := 0; n == 0 || n < times && f.isEntry(); n++ {
			if _, err := t.appendFrame(f.append(beginFrame(t.scratch)), f.body); err != nil {
				t.cut(size)
				return err
			}
		}
	}
	return nil
}

// writeSpare adds frames to the spare. If that fails, the spare is not used again until the next rewrite.
func (o *outbox) writeSpare(frames ...outboxFrame) {
	if o.spare.file == nil || o.spare.appendEntries(1, frames...) != nil {
		o.spare.close()
		o.stale = true
	}
}

// markValue returns the mark of files that are synced through that serial number.
func (o *outbox) markValue(synced uint64) uint64 { return o.confirmedThrough<<serialBits | synced }

// markFiles writes the mark of both files.
func (o *outbox) markFiles() {
	o.log.mark(o.markValue(o.durable.serial))
	o.spare.mark(o.markValue(o.durable.serial))
}

// markConfirmed stands in for notes of confirmation that could not be appended. The mark needs no room on the disk.
func (o *outbox) markConfirmed() {
	if o.confirmedThrough = o.durable.serial; len(o.notes) > 0 {
		o.confirmedThrough = min(o.confirmedThrough, o.notes[0].serial-1)
	}
	o.markFiles()
}

func (s *Store) outboxPath() string { return s.path(outboxName) }

// writableOutbox creates the files, or opens the log again after a rewrite.
func (s *Store) writableOutbox() (err error) {
	switch o := &s.outbox; {
	case o.incomplete:
		s.maintenanceDue = true
		return cmp.Or(s.fault, errIncomplete)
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

var errIncomplete = fmt.Errorf("%w: the outbox has yet to be written anew", ErrDamaged)
