package transfer

import (
	"cmp"
	"math"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// read is a reader's end of one stream. It puts the stream's bytes in order.
type read struct {
	id   uint64
	sink Sink
	// next is the offset of the first byte that the sink lacks, and length that of the stream's end, once it is known.
	next, length int64
	// ahead holds the chunks that have come before an earlier one, by ascending offset.
	ahead []chunk
	over  bool
}

type chunk struct {
	offset int64
	bytes  []byte
}

// Open awaits the stream with an ID, which must not be zero. The caller asks the server for that stream in some other way.
func (f *Flow) Open(now mono.Time, id uint64, sink Sink) {
	f.reads[id] = &read{id: id, sink: sink, length: math.MaxInt64}
	f.expect(now)
}

// Cancel stops a stream at both ends, if it is open. Its sink is not called again.
func (f *Flow) Cancel(id uint64) {
	if f.reads[id] != nil {
		f.Forget(id)
		f.noteCancelled(id)
	}
}

// Forget drops a stream that the server has already stopped or has refused. Its sink is not called again.
func (f *Flow) Forget(id uint64) {
	t := f.reads[id]
	if t == nil {
		return
	}
	delete(f.reads, id)
	for _, c := range t.ahead {
		f.reader.discard(len(c.bytes))
		f.reader.recycle(c.bytes)
	}
	t.ahead, t.over = nil, true
}

// readChunks hands the chunks of a cell to their streams.
func (f *Flow) readChunks(now mono.Time, chunks []byte) error {
	r := wire.NewReader(chunks)
	for r.Len() > 0 && !f.closed {
		head := r.Uvarint()
		if head == 0 { // padding
			break
		}
		id, kind, offset := head/uint64(forms), form(head%uint64(forms)), r.Uvarint()
		var bytes []byte
		switch kind {
		case formSized:
			bytes = r.Sized()
		case formRest:
			bytes = r.Bytes(r.Len())
		}
		if r.Err() != nil || offset > math.MaxInt64/2 || f.reader.reordered > maxReordered {
			return wire.ErrMalformed
		}
		switch t := f.reads[id]; {
		case t == nil && len(bytes) > 0: // the server has missed that the stream was cancelled
			f.reader.discard(len(bytes))
			f.noteCancelled(id)
		case t == nil:
		case kind == formAbort:
			f.end(now, t, ErrAborted)
		case kind == formEnd:
			t.length = int64(offset)
			f.drain(now, t)
		default:
			f.take(now, t, chunk{int64(offset), bytes})
		}
	}
	return r.Err()
}

func (f *Flow) take(now mono.Time, t *read, c chunk) {
	if c.offset <= t.next {
		f.write(now, t, c)
		f.drain(now, t)
		return
	}
	at := len(t.ahead)
	if at > 0 && t.ahead[at-1].offset > c.offset {
		at, _ = slices.BinarySearchFunc(t.ahead, c.offset, func(c chunk, offset int64) int { return cmp.Compare(c.offset, offset) })
	}
	t.ahead = slices.Insert(t.ahead, at, chunk{c.offset, f.reader.buffer(c.bytes)})
}

// write gives the sink what is new in a chunk, which must not start after the first byte that the sink lacks.
func (f *Flow) write(now mono.Time, t *read, c chunk) {
	r := f.reader
	known := int(min(t.next-c.offset, int64(len(c.bytes))))
	fresh := c.bytes[known:]
	r.stats.Duplicate += uint64(known)
	r.discard(known)
	if len(fresh) > 0 {
		t.next += int64(len(fresh))
		r.stats.Bytes += uint64(len(fresh))
		r.written.Add(now, rateMemory, float64(len(fresh)))
		t.sink.Write(now, fresh)
	}
}

// drain writes the chunks that are now in order, and ends the stream if it is whole.
func (f *Flow) drain(now mono.Time, t *read) {
	for len(t.ahead) > 0 && t.ahead[0].offset <= t.next {
		c := t.ahead[0]
		t.ahead[0], t.ahead = chunk{}, t.ahead[1:]
		f.write(now, t, c)
		f.reader.recycle(c.bytes)
	}
	if !t.over && t.next >= t.length {
		f.end(now, t, nil)
	}
}

func (f *Flow) end(now mono.Time, t *read, err error) {
	f.Forget(t.id)
	t.sink.End(now, err)
}
