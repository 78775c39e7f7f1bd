package past

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/smallfile"
)

// OvertakersName is the small file of Overtakers:
//
//	file        segment | count, resumptions | count, ends | count, spans
//	resumption  author[32] | mark[2] | notice | ID | date | index
//	end         chain[16] | date | ID, unless the date is 0 | 2 * index in order + streams | late index
//	span        a blocked.Span | ID
const OvertakersName = "overtakers"

// filing says when the file must be written. A start reads the unsealed segments, so the ends of chains can wait until a segment is closed.
type filing struct {
	// closed counts the segments that were closed when the file was last due.
	closed                 uint64
	unwritten, endsChanged bool
}

// Data encodes the file.
func (o *Overtakers) Data() []byte {
	data := binary.AppendUvarint(binary.AppendUvarint(nil, o.closed), uint64(len(o.resumptions)))
	for _, r := range o.resumptions {
		data = r.Append(append(append(data, r.author[:]...), r.mark[:]...))
		data = binary.AppendUvarint(binary.AppendUvarint(wire.AppendID(data, r.id), r.date), r.index)
	}
	data = binary.AppendUvarint(data, uint64(len(o.ends)))
	for _, chain := range slices.SortedFunc(maps.Keys(o.ends), func(a, b wire.Chain) int { return bytes.Compare(a[:], b[:]) }) {
		e := o.ends[chain]
		if data = binary.AppendUvarint(append(data, chain[:]...), e.date); e.date != 0 {
			data = wire.AppendID(data, e.dated)
		}
		flagged := 2 * e.inOrder
		if e.streams {
			flagged++
		}
		data = binary.AppendUvarint(binary.AppendUvarint(data, flagged), e.late)
	}
	data = binary.AppendUvarint(data, uint64(len(o.spans)))
	for _, s := range o.spans {
		data = wire.AppendID(s.Append(data), s.by)
	}
	return data
}

// Load reads the file.
func (o *Overtakers) Load(d framed.Dir, names []string) error {
	data, err := smallfile.ReadOptional(d, names, OvertakersName)
	if len(data) == 0 {
		return err
	}
	in := wire.NewReader(data)
	o.closed = in.Uvarint()
	for range in.Count(maxResumptions) {
		r := new(resumption)
		in.Fill(r.author[:])
		in.Fill(r.mark[:])
		r.Notice, r.id, r.date, r.index = resume.Read(&in), in.ID(), in.Uvarint(), in.Uvarint()
		o.resumptions = append(o.resumptions, r)
	}
	o.group()
	o.ends = map[wire.Chain]chainEnd{}
	for range in.Count(maxEnds) {
		var chain wire.Chain
		var e chainEnd
		in.Fill(chain[:])
		if e.date = in.Uvarint(); e.date != 0 {
			e.dated = in.ID()
		}
		flagged := in.Uvarint()
		e.inOrder, e.streams, e.late = flagged/2, flagged%2 == 1, in.Uvarint()
		o.ends[chain] = e
	}
	for range in.Count(maxSpans) {
		o.addSpan(listing{blocked.Read(&in), in.ID()})
	}
	o.unwritten = false
	return err
}

// OvertakersJob is the part of a commit that writes the file. Its failure loses no message, and does not fail the commit.
type OvertakersJob struct {
	data []byte
	// owed is true until it has written a resumption or a span, if there is a new one.
	owed bool
}

// Plan returns the job for a commit that begins now, or nil. Closed counts the segments that the log has ever closed.
func (o *Overtakers) Plan(closed uint64) *OvertakersJob {
	if !o.unwritten && (closed == o.closed || !o.endsChanged) {
		return nil
	}
	owed := o.unwritten
	o.filing = filing{closed: closed}
	return &OvertakersJob{o.Data(), owed}
}

// Run writes the file.
func (j *OvertakersJob) Run(d framed.Dir) {
	if j != nil && smallfile.Write(d.FS, d.Join(OvertakersName), j.data) == nil {
		j.owed = false
	}
}

// Finish leaves to the next commit what this one owes. The ends of chains alone wait for the next segment, or a full disk would be tried in every commit.
func (o *Overtakers) Finish(j *OvertakersJob) { o.unwritten = o.unwritten || j != nil && j.owed }
