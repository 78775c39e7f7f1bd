package outfile

import (
	"cmp"
	"errors"
	"io/fs"
	"math"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
)

// EraseJob is the part of a commit that gets rid of trimmed text if the disk has no room for a rewrite. The frames that hold it are
// overwritten in place by others of the same length, which keep only the ID and the key.
type EraseJob struct {
	// kept holds the messages and wrappers that are still in the outbox, and top is the greatest trimmed height.
	kept map[wire.ID]bool
	top  uint64
	// logSize and spareSize are where the files ended as the commit began.
	logSize, spareSize int64
	// Before is the outbox's lowestRemoved, and Left what that is afterwards.
	Before, Left uint64
	Err          error
}

// BeginErasure returns the job for the confirmed messages up to a height.
func (o *Outbox) BeginErasure(top uint64) *EraseJob {
	job := &EraseJob{kept: map[wire.ID]bool{}, top: top, logSize: o.Log.Size, spareSize: o.Spare.Size, Before: o.LowestRemoved}
	for _, bundles := range [...][]*wire.Bundle{o.Bundles, o.Wrappers.Bundles} {
		for _, b := range bundles {
			job.kept[b.ID] = true
		}
	}
	if o.Spare.File == nil {
		job.spareSize = math.MaxInt64
	}
	o.NoRoom, o.LowestRemoved = false, 0
	return job
}

// Run does one file after the other, so that the spare stands in for a frame that a power loss tears.
func (job *EraseJob) Run(host Host) {
	if job == nil {
		return
	}
	if job.Err = job.eraseIn(host, Name, job.logSize); job.Err == nil {
		job.Err = job.eraseIn(host, SpareName, job.spareSize)
	}
}

func (job *EraseJob) eraseIn(host Host, name string, size int64) error {
	file, err := host.Dir.FS.Open(host.Dir.Join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer framed.Release(file)
	w := framed.NewWindow(file)
	w.Size = min(w.Size, size)
	for from := framed.HeaderSize(MarkValues); from < w.Size && w.Err == nil; {
		_, offset := w.Next(from, w.Size)
		if w.Zero(from, offset); offset == w.Size { // what a crash has torn may hold text too
			break
		}
		f, _ := w.Frame(offset)
		from = min(f.Body.End(), w.Size)
		h, _ := ParseEntryHead(f.Meta)
		if raw, intact := w.Body(f.Body); !intact {
			w.Zero(int64(f.Body.Offset), from)
		} else if blank, ok := job.blankFor(host, h, raw); ok {
			head := blank.Append(framed.Begin(nil))
			body := make([]byte, from-offset-int64(len(head)))
			copy(body, blank.Body)
			framed.End(head, offset, body)
			_, w.Err = file.WriteAt(append(head, body...), offset)
		}
	}
	if w.Err != nil {
		return w.Err
	}
	return file.Sync()
}

// blankFor returns what takes the place of a frame, if that holds text which must go. Zeros fill up its body.
func (job *EraseJob) blankFor(host Host, h EntryHead, raw []byte) (Frame, bool) {
	if h.Kind != KindSaved && h.Kind != kindEarly && h.Kind != KindFollows && h.Kind != kindWrapper {
		return Frame{}, false
	}
	switch b, err := host.parse(raw); {
	case err != nil || job.kept[b.ID]:
	case h.Kind == kindWrapper:
		return Frame{EntryHead: h}, true
	case b.ID.Height <= job.top:
		u := keyring.Use{ID: b.ID, Payload: keyring.PayloadOf(&b.Messages[0])}
		return Frame{EntryHead{Kind: kindErased, Serial: h.Serial}, u.AppendRow(nil, h.Key)}, true
	default:
		job.Left = min(cmp.Or(job.Left, b.ID.Height), b.ID.Height)
	}
	return Frame{}, false
}

// noteOnlyIn notes the messages whose text a crash has left in the spare alone.
func (o *Outbox) noteOnlyIn(spare *Outbox) {
	o.NoteRemoved(spare.LowestRemoved)
	held := make(map[wire.ID]bool, len(o.Bundles))
	for _, b := range o.Bundles {
		held[b.ID] = true
	}
	for _, b := range spare.Bundles {
		if !held[b.ID] {
			o.NoteRemoved(b.ID.Height)
		}
	}
}

// replayErased takes in a message that was confirmed and then erased.
func (c *Scanner) replayErased(serial uint64, body []byte) {
	if len(body) < keyring.RowSize {
		return
	}
	key, u := keyring.ParseRow(body)
	if c.Known[u.ID], c.erased[serial] = true, u.ID.Height; key != (keyring.Key{}) {
		c.outbox.ReplayKeyRows(body[:keyring.RowSize])
	}
	c.outbox.NoteRemoved(u.ID.Height) // a crash may have left the other copy
}
