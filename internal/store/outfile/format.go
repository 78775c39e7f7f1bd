package outfile

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
)

const (
	Name      = "outbox"
	SpareName = "spare"
	// MarkValues counts the values in the outbox's mark. Its one value holds two serial numbers of serialBits each:
	// above, one up to which all messages are confirmed, or 0; below, the last that is synced.
	MarkValues, serialBits = 1, 32
	// entryOverhead is about the size of an entry's head, in bytes.
	entryOverhead = framed.Fixed + 4 + len(keyring.Key{})
)

// The kinds of frame in the outbox. Entries have serial numbers from 1 up, and stand twice in its log.
const (
	KindSaved     = 1  // an entry whose body is a bundle
	kindEarly     = 2  // the same, saved while the log was not all durable; only in formats 1 and 2
	kindKeys      = 3  // an entry whose body is retired keys, each with its ID; only in format 1
	KindConfirmed = 4  // no entry: it cancels the one with its serial number
	KindDiscarded = 5  // the same, for a message that was never sent; only in formats 2 and 3
	KindKeyRows   = 6  // an entry whose body is retired keys, as rows of a key table
	kindSince     = 7  // an entry whose body is the outbox's since, through and strays
	KindThrough   = 8  // no entry: its body is a later through
	kindOldStrays = 9  // KindStrays with rows by nonce; only in formats 2 to 4
	KindFollows   = 10 // kindEarly with the log's last index and its chain at the time, as a position
	kindWrapper   = 11 // no entry: its body is a bundle that saved messages may cite
	KindStrays    = 12 // an entry like KindKeyRows, whose rows are strays
	kindErased    = 13 // an entry that was saved and confirmed: its body is a row of a key table, and zeros
)

// EntryHead is the meta of a frame in the outbox:
//
//	kind[1] | serial | index and hash[8] of a position, for KindFollows | key[20], if any
type EntryHead struct {
	Kind    byte
	Serial  uint64
	Key     keyring.Key
	Follows logfile.Position
}

func (h EntryHead) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, h.Kind), h.Serial)
	if h.Kind == KindFollows {
		b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, h.Follows.Index), h.Follows.Hash)
	}
	if h.Key != (keyring.Key{}) {
		b = append(b, h.Key[:]...)
	}
	return b
}

func ParseEntryHead(meta []byte) (EntryHead, bool) {
	r := wire.NewReader(meta)
	h := EntryHead{Kind: r.Byte(), Serial: r.Height()}
	if h.Kind == KindFollows {
		h.Follows = logfile.Position{Index: r.Uvarint(), Hash: r.Uint64()}
	}
	if r.Len() > 0 {
		r.Fill(h.Key[:])
	}
	return h, r.Err() == nil && r.Len() == 0
}

// Frame is a frame of the outbox's files.
type Frame struct {
	EntryHead
	Body []byte
}

// isEntry reports whether the frame has a serial number of its own. The others stand once and need no sync.
func (h EntryHead) isEntry() bool {
	return h.Kind != KindConfirmed && h.Kind != KindDiscarded && h.Kind != KindThrough && h.Kind != kindWrapper
}

// AppendEntries writes all the frames or none, each entry in that many copies.
func AppendEntries(t *framed.Tail, times int, frames ...Frame) error {
	size := t.Size
	for _, f := range frames {
		for n := 0; n == 0 || n < times && f.isEntry(); n++ {
			if _, err := t.AppendFrame(f.Append(framed.Begin(t.Scratch)), f.Body); err != nil {
				t.Cut(size)
				return err
			}
		}
	}
	return nil
}

// WriteSpare adds frames to the spare. If that fails, the spare is not used again until the next rewrite.
func (o *Outbox) WriteSpare(frames ...Frame) {
	if o.Spare.File == nil || AppendEntries(&o.Spare, 1, frames...) != nil {
		o.Spare.Close()
		o.Stale = true
	}
}

// MarkValue returns the mark of files that are synced through that serial number.
func (o *Outbox) MarkValue(synced uint64) uint64 { return o.confirmedThrough<<serialBits | synced }

// markFiles writes the mark of both files.
func (o *Outbox) markFiles() {
	o.Log.Mark(o.MarkValue(o.Durable.Serial))
	o.Spare.Mark(o.MarkValue(o.Durable.Serial))
}

// MarkConfirmed stands in for notes of confirmation that could not be appended. The mark needs no room on the disk.
func (o *Outbox) MarkConfirmed() {
	if o.confirmedThrough = o.Durable.Serial; len(o.Notes) > 0 {
		o.confirmedThrough = min(o.confirmedThrough, o.Notes[0].Serial-1)
	}
	o.markFiles()
}
