package feed

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// The start of a long bundle is stored at the end of a read, and every storeEvery while the bundle arrives, since the
// process may be ended at any time. A follower spares its disk the second: it would resume as a reader that is behind.
const storeEvery = 400 * time.Millisecond

// read is the reader's side of one stream. It is the stream's [transfer.Sink].
type read struct {
	reader *Reader
	holder *holder
	call   *session.Call
	// top is that of its request, and low holds the wanted IDs under the floor if it has asked for their ancestors.
	top uint64
	low []wire.ID
	// once is that of its request.
	once bool

	decoder decoder
	// long is the ID of the bundle that is arriving, if that is long. Its first bytes are in resumed, if an earlier read brought them.
	long    wire.ID
	resumed []byte
	storeAt mono.Time
	// heardAt is when it was opened, or last had bytes.
	heardAt mono.Time
	// It was opened at openedAt, when the intake's total was totalBefore.
	openedAt    mono.Time
	totalBefore int
	// atEnd is true if the last bytes were a frameEnd.
	atEnd bool
	// The member has taken all that the server sends under the height reached. Ended is true once it has taken a frameEnd.
	reached uint64
	ended   bool
}

// Write implements [transfer.Sink].
func (d *read) Write(now mono.Time, p []byte) {
	r := d.reader
	d.heardAt, d.atEnd, r.failed = now, false, false
	r.config.Intake.total += len(p)
	r.config.Intake.arrived.Add(now, rateMemory, float64(len(p)))
	err := d.decoder.write(p, func(kind frameKind, content []byte) error { return d.takeFrame(now, kind, content) })
	if err != nil {
		r.refused(now, d, Refusal{})
		return
	}
	if d.atEnd = d.atEnd && !d.decoder.inFrame; d.long != (wire.ID{}) && now >= d.storeAt && r.followed == nil {
		d.storeAt = now.Add(storeEvery)
		d.storePartial()
	}
	if len(r.queue) > 0 && !r.taking {
		r.wake(now)
	}
}

// End implements [transfer.Sink].
func (d *read) End(now mono.Time, err error) {
	d.reader.finished(now, d, err)
}

func (d *read) takeFrame(now mono.Time, kind frameKind, content []byte) error {
	fields := wire.NewReader(content)
	switch d.atEnd = kind == frameEnd; kind {
	case frameBundle:
		if d.resumed != nil {
			content = append(d.resumed, content...)
		}
		d.long, d.resumed = wire.ID{}, nil
		d.reader.enqueue(d, content)
	case frameLong:
		d.long, d.storeAt = fields.ID(), now.Add(storeEvery)
		if offset := fields.Count(wire.MaxBundle); offset > 0 {
			id, start := d.reader.config.Member.Partial()
			if d.resumed = start; id != d.long || len(start) != offset {
				return errMalformed // the stored bytes were deleted meanwhile, so the next read begins at the bundle's start
			}
		}
	case framePosition:
		last := d.reader.lastBatch(d)
		last.position = fields.ID()
		last.reached = max(last.reached, last.position.Height)
	case frameEnd:
		d.reader.lastBatch(d).ends = true
	}
	return fields.Err()
}

// storePartial stores what has come of a long bundle.
func (d *read) storePartial() {
	m := d.reader.config.Member
	arrives := d.long != (wire.ID{}) && d.decoder.inFrame && d.decoder.kind == frameBundle
	if arrives && len(d.decoder.content) > 0 && !m.Holds(d.long) {
		m.SetPartial(d.long, slices.Concat(d.resumed, d.decoder.content))
	}
}
