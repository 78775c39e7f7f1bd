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
	slice  *slice // or nil
	// top is that of its request, and low holds the wanted IDs under the floor if it has asked for their ancestors.
	top uint64
	low []wire.ID
	// repairs is true if it was opened for a gap under the log's top.
	repairs bool
	// once is that of its request.
	once bool

	decoder decoder
	// long is the ID of the bundle that is arriving, if that is long. Its first bytes are in resumed, if an earlier read brought them.
	long    wire.ID
	resumed []byte
	storeAt mono.Time
	// heardAt is when it was opened, or last had bytes.
	heardAt mono.Time
	// It was opened at openedAt. Its holder's silence was last excused at excusedAt.
	openedAt, excusedAt mono.Time
	// Its rate is taken from the earlier tally, which the later one replaces in time.
	earlier, later tally
	// atEnd is true if the last bytes were a frameEnd.
	atEnd bool
	// The member has taken all that the server sends under the height reached. Ended is true once it has taken a frameEnd.
	reached uint64
	ended   bool
	// barren counts the bytes that the member has taken since they last added to its log.
	barren int
	// position is the last that the member has taken, or zero.
	position wire.ID
	// flows is true once bytes have come, and full once the holder has turned the reader away. It last got to the end at atEndAt.
	flows, full bool
	atEndAt     mono.Time
	// late is that of the last NoteLate.
	late bool
}

func (d *read) isOpen() bool { return d == d.reader.read || d.slice != nil && d == d.slice.read }

// leads reports whether no bundles need to come before those of this read.
func (d *read) leads() bool { return d.slice == nil || d.slice == d.reader.slices[0] }

// Write implements [transfer.Sink].
func (d *read) Write(now mono.Time, p []byte) {
	r := d.reader
	d.heardAt, d.holder.heardAt, d.atEnd, r.failed = now, now, false, false
	if d.repairs && !d.flows {
		r.repairsInARow++
	}
	d.flows, d.holder.turnedAway = true, 0
	r.config.Intake.total, r.config.Intake.heardAt = r.config.Intake.total+len(p), now
	r.config.Intake.arrived.Add(now, rateMemory, float64(len(p)))
	err := d.decoder.write(p, func(kind frameKind, content []byte) error { return d.takeFrame(now, kind, content) })
	if err != nil || !d.leads() && d.slice.bytes > aheadBytes {
		r.refused(now, d, Refusal{})
		return
	}
	if d.holder.mirror && d.long != (wire.ID{}) && !r.config.Member.Holds(d.long) {
		r.grownAt = now
	}
	if d.atEnd = d.atEnd && !d.decoder.inFrame; d.long != (wire.ID{}) && now >= d.storeAt && r.followed == nil && !r.Late {
		d.storeAt = now.Add(storeEvery)
		d.storePartial()
	}
	if !d.ended && !d.atEnd {
		r.config.Intake.backlogAt = now
	}
	if !r.taking && (len(r.queue) > 0 || d.slice != nil && d.leads() && len(d.slice.batches) > 0) {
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
		if len(content) < len(wire.Signature{}) { // such frames would take far more memory than their bytes, by which that is bounded
			return errMalformed
		}
		d.long, d.resumed = wire.ID{}, nil
		d.reader.enqueue(d, content)
	case frameLong:
		d.long, d.storeAt = fields.ID(), now.Add(storeEvery)
		// A bundle that the member has adds nothing to its log, and may outlast every wake. So the next read begins after it.
		if !d.ended && d.slice == nil && d.reader.config.Member.Holds(d.long) {
			d.reader.lastBatch(d).position = d.long
		}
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
		if s := d.slice; s != nil {
			s.after, s.reached = last.position, max(s.reached, last.reached)
		}
	case frameTop:
		d.holder.top = fields.Height()
	case frameEnd:
		d.reader.lastBatch(d).ends, d.atEndAt = true, now
	case frameNote:
		d.takeNote(now, content)
	}
	return fields.Err()
}

// storePartial stores what has come of a long bundle.
func (d *read) storePartial() {
	m := d.reader.config.Member
	arrives := d.long != (wire.ID{}) && d.decoder.inFrame && d.decoder.kind == frameBundle
	if arrives && d.leads() && len(d.decoder.content) > 0 && !m.Holds(d.long) {
		m.SetPartial(d.long, slices.Concat(d.resumed, d.decoder.content))
	}
}
