package past

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/smallfile"
)

const (
	// ResumedName is the small file of Resumptions:
	//
	//	(author[32] | count, marks[2 each] | ID | date) ..., oldest first
	ResumedName = "resumed"
	// maxResumptions and maxMarks bound that file at 25 KB.
	maxResumptions, maxMarks = 256, 16
)

// resumption is a device's first message since its latest loss.
type resumption struct {
	author wire.Key
	// marks holds the device's first, and then the latest that it has resumed under.
	marks []wire.FolderMark
	id    wire.ID
	date  uint64
}

// follows reports whether m, which is of the same device, was written earlier. A device that has resumed dates all that it writes.
func (r *resumption) follows(m *wire.Message) bool { return m.Date < r.date }

// Resumptions holds that message of each device in a log that has had a loss. What the device had written before, and
// arrives only after it, is out of order.
type Resumptions struct {
	// all is oldest first, and by has the same by their authors.
	all []*resumption
	by  map[wire.Key][]*resumption
	// unwritten is true if the next commit must write the file.
	unwritten bool
}

// Note takes a bundle that has entered the log.
func (r *Resumptions) Note(b *wire.Bundle) {
	for i := range b.Messages {
		m := &b.Messages[i]
		device, resumes := resume.DeviceOf(m)
		if !resumes {
			continue
		}
		known := r.of(m.Author, device)
		if known == nil {
			known = &resumption{author: m.Author, marks: []wire.FolderMark{device}}
			r.add(known)
		}
		if !slices.Contains(known.marks, m.Mark()) {
			known.marks = append(slices.Delete(known.marks, 1, max(1, len(known.marks)+2-maxMarks)), m.Mark())
			r.unwritten = true
		}
		if m.Date > known.date {
			known.id, known.date, r.unwritten = m.ID, m.Date, true
		}
	}
}

// of returns the resumption of the device that has written under a mark, or nil.
func (r *Resumptions) of(author wire.Key, mark wire.FolderMark) *resumption {
	for _, known := range r.by[author] {
		if slices.Contains(known.marks, mark) {
			return known
		}
	}
	return nil
}

func (r *Resumptions) add(latest *resumption) {
	r.all = append(r.all[max(0, len(r.all)+1-maxResumptions):], latest)
	r.by = make(map[wire.Key][]*resumption, len(r.all))
	for _, known := range r.all {
		r.by[known.author] = append(r.by[known.author], known)
	}
}

// Date returns that of the message by which a device has last resumed, or 0.
func (r *Resumptions) Date(author wire.Key, device wire.FolderMark) uint64 {
	if known := r.of(author, device); known != nil {
		return known.date
	}
	return 0
}

// Empty reports whether no device has resumed.
func (r *Resumptions) Empty() bool { return len(r.all) == 0 }

// Overtaker returns the message by which m's device resumed, if that was written after m.
func (r *Resumptions) Overtaker(m *wire.Message) (wire.ID, bool) {
	mark, resumes := resume.DeviceOf(m)
	if !resumes {
		mark = m.Mark()
	}
	if known := r.of(m.Author, mark); known != nil && known.follows(m) {
		return known.id, true
	}
	return wire.ID{}, false
}

// Data encodes the file. It is nil if there is none.
func (r *Resumptions) Data() (data []byte) {
	for _, known := range r.all {
		data = binary.AppendUvarint(append(data, known.author[:]...), uint64(len(known.marks)))
		for _, mark := range known.marks {
			data = append(data, mark[:]...)
		}
		data = binary.AppendUvarint(wire.AppendID(data, known.id), known.date)
	}
	return data
}

// Load reads the file.
func (r *Resumptions) Load(d framed.Dir, names []string) error {
	data, err := smallfile.ReadOptional(d, names, ResumedName)
	for in := wire.NewReader(data); in.Len() > 0; {
		known := new(resumption)
		in.Fill(known.author[:])
		known.marks = make([]wire.FolderMark, in.Count(maxMarks))
		for i := range known.marks {
			in.Fill(known.marks[i][:])
		}
		known.id, known.date = in.ID(), in.Uvarint()
		r.add(known)
	}
	return err
}

// ResumedJob is the part of a commit that writes the file. Its failure loses no message, and does not fail the commit.
type ResumedJob struct {
	data    []byte
	written bool
}

// Plan returns the job for a commit that begins now, or nil.
func (r *Resumptions) Plan() *ResumedJob {
	if !r.unwritten {
		return nil
	}
	r.unwritten = false
	return &ResumedJob{data: r.Data()}
}

// Run writes the file.
func (j *ResumedJob) Run(d framed.Dir) {
	if j != nil {
		j.written = smallfile.Write(d.FS, d.Join(ResumedName), j.data) == nil
	}
}

// Finish leaves to the next commit what this one has not written.
func (r *Resumptions) Finish(j *ResumedJob) { r.unwritten = r.unwritten || j != nil && !j.written }
