package store

import (
	"cmp"
	"errors"
	"io/fs"
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// Trimmed text leaves the outbox's files by a rewrite. If the disk has no room for that, the frames that hold it are
// overwritten in place by others of the same length, which keep only the ID and the key.

// eraseJob is the part of a commit that does so.
type eraseJob struct {
	// kept holds the messages and wrappers that are still in the outbox, and top is the greatest trimmed height.
	kept map[wire.ID]bool
	top  uint64
	// logSize and spareSize are where the files ended as the commit began.
	logSize, spareSize int64
	// before is the outbox's lowestRemoved, and left what that is afterwards.
	before, left uint64
	err          error
}

// planErasure returns nil unless a rewrite has failed to get rid of trimmed text.
func (s *Store) planErasure() *eraseJob {
	o := &s.outbox
	if !o.noRoom || !s.outboxHoldsTrimmed() {
		return nil
	}
	job := &eraseJob{kept: map[wire.ID]bool{}, top: s.segments[0].start.top, logSize: o.log.size, spareSize: o.spare.size, before: o.lowestRemoved}
	for _, bundles := range [...][]*wire.Bundle{o.bundles, o.wrappers.bundles} {
		for _, b := range bundles {
			job.kept[b.ID] = true
		}
	}
	if o.spare.file == nil {
		job.spareSize = math.MaxInt64
	}
	o.noRoom, o.lowestRemoved = false, 0
	return job
}

// run does one file after the other, so that the spare stands in for a frame that a power loss tears.
func (job *eraseJob) run(s *Store) {
	if job == nil {
		return
	}
	if job.err = job.eraseIn(s, outboxName, job.logSize); job.err == nil {
		job.err = job.eraseIn(s, spareName, job.spareSize)
	}
}

func (job *eraseJob) eraseIn(s *Store, name string, size int64) error {
	file, err := s.fs.Open(s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer release(file)
	w := newWindow(file)
	w.size = min(w.size, size)
	for from := headerSize(outboxMarkValues); from < w.size && w.err == nil; {
		_, offset := w.seek(from, w.size)
		if w.zero(from, offset); offset == w.size { // what a crash has torn may hold text too
			break
		}
		f, _ := w.frame(offset)
		from = min(f.body.end(), w.size)
		h, _ := parseEntryHead(f.meta)
		if raw, intact := w.body(f.body); !intact {
			w.zero(int64(f.body.offset), from)
		} else if blank, ok := job.blankFor(s, h, raw); ok {
			head := blank.append(beginFrame(nil))
			body := make([]byte, from-offset-int64(len(head)))
			copy(body, blank.body)
			endFrame(head, offset, body)
			_, w.err = file.WriteAt(append(head, body...), offset)
		}
	}
	if w.err != nil {
		return w.err
	}
	return file.Sync()
}

// blankFor returns what takes the place of a frame, if that holds text which must go. Zeros fill up its body.
func (job *eraseJob) blankFor(s *Store, h entryHead, raw []byte) (outboxFrame, bool) {
	if h.kind != kindSaved && h.kind != kindEarly && h.kind != kindFollows && h.kind != kindWrapper {
		return outboxFrame{}, false
	}
	switch b, err := s.options.Codec.Parse(s.options.Channel, raw); {
	case err != nil || job.kept[b.ID]:
	case h.kind == kindWrapper:
		return outboxFrame{entryHead: h}, true
	case b.ID.Height <= job.top:
		u := use{b.ID, payloadOf(&b.Messages[0])}
		return outboxFrame{entryHead{kind: kindErased, serial: h.serial}, u.appendRow(nil, h.key)}, true
	default:
		job.left = min(cmp.Or(job.left, b.ID.Height), b.ID.Height)
	}
	return outboxFrame{}, false
}

func (s *Store) finishErasure(job *eraseJob, commitErr error) {
	if job == nil {
		return
	}
	if s.failed(job.err) != nil || commitErr != nil {
		job.left = job.before
	}
	s.outbox.noteRemoved(job.left)
}

// noteOnlyIn notes the messages whose text a crash has left in the spare alone.
func (o *outbox) noteOnlyIn(spare *outbox) {
	o.noteRemoved(spare.lowestRemoved)
	held := make(map[wire.ID]bool, len(o.bundles))
	for _, b := range o.bundles {
		held[b.ID] = true
	}
	for _, b := range spare.bundles {
		if !held[b.ID] {
			o.noteRemoved(b.ID.Height)
		}
	}
}

// replayErased takes in a message that was confirmed and then erased.
func (c *outboxScanner) replayErased(serial uint64, body []byte) {
	if len(body) < keyRowSize {
		return
	}
	key, u := parseKeyRow(body)
	if c.known[u.id], c.erased[serial] = true, u.id.Height; key != (keyHash{}) {
		c.outbox.replayKeyRows(body[:keyRowSize])
	}
	c.outbox.noteRemoved(u.id.Height) // a crash may have left the other copy
}
