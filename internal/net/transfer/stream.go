package transfer

import (
	"cmp"
	"errors"
	"io"
	"slices"
)

const (
	// streamTurn is how many bytes a stream sends before the next stream of its session gets a turn.
	streamTurn = 16 << 10
	// A source must be able to give its bytes again until they are released, and may hold them in memory for that. So a stream
	// pauses at maxUnreleased bytes, or at fairUnreleased while all of a server's streams together have maxUnreleasedByAll.
	maxUnreleased, fairUnreleased, maxUnreleasedByAll = maxReordered, 64 << 10, 256 << 20
)

// Stream is a server's end of one stream.
type Stream struct {
	sender *Sender
	id     uint64
	// source is nil once it has been closed.
	source Source
	// next is the offset of the first byte that was never sent. The stream's turn ends at turnEnd.
	next, turnEnd int64
	// needed is the first offset that may have to be sent again, as settle last worked it out.
	needed int64
	// released is the offset that the source was last told, and paused is true while the stream waits for that to rise.
	released int64
	paused   bool
	// listed is true while the stream is in its sender's woken or ready list, and ended once its end has been sent.
	listed, ended bool
	precedence    Precedence
	// woken is true if Wake has been called since the last read began.
	woken bool
	// deferred holds the lost extents that the source could not read again yet.
	deferred []extent
}

// extent says which bytes of a stream some cells held. One extent covers a whole series of full cells: the cell with the
// number first+i held size bytes from offset+i*size. An extent with the form formEnd or formAbort has no bytes.
type extent struct {
	stream       *Stream
	offset       int64
	first, cells uint32
	size         int32
	form         form
}

// Open starts a stream with an ID that the reader has chosen, which must not be zero. If the ID is in use, or the session
// has MaxStreams or has ended, it closes the source and returns nil.
func (s *Sender) Open(id uint64, source Source) *Stream {
	if s.closed || s.streams[id] != nil || s.Full() {
		source.Close()
		return nil
	}
	stream := &Stream{sender: s, id: id, source: source}
	stream.setListed(true)
	s.streams[id], s.ready = stream, append(s.ready, stream)
	s.server.stats.Streams++
	s.touch()
	return stream
}

// Full reports whether the session has MaxStreams.
func (s *Sender) Full() bool { return len(s.streams) >= MaxStreams }

// Stop ends a stream, if it is open, and tells the reader nothing.
func (s *Sender) Stop(id uint64) {
	if stream := s.streams[id]; stream != nil {
		source := stream.source
		stream.source, stream.deferred = nil, nil
		delete(s.streams, id)
		s.server.stats.Streams--
		s.server.unreleased -= stream.next - stream.released
		source.Close()
	}
}

// Wake says that the source has more bytes, or has ended or failed. The stream may be nil or over.
func (t *Stream) Wake() {
	if t == nil || t.source == nil {
		return
	}
	s := t.sender
	t.woken = true
	s.lost, t.deferred = append(s.lost, t.deferred...), nil
	if !t.listed && !t.ended {
		t.setListed(true)
		s.woken = append(s.woken, t)
	}
	if s.queued && s.precedence() > s.queuedAs {
		s.server.dequeue(s)
	}
	s.touch()
}

// fill puts lost bytes into a run, and then new ones, until the run is full or nothing is left.
func (s *Sender) fill(run *run) {
	for len(s.lost) > 0 && run.room() > 0 {
		lost := s.lost[0]
		s.lost[0], s.lost = extent{}, s.lost[1:]
		s.repeat(run, lost)
	}
	for len(s.woken)+len(s.ready) > 0 && run.room() > 0 {
		queue := &s.woken
		if len(s.woken) == 0 {
			queue = &s.ready
		}
		t := (*queue)[0]
		if t.turnEnd <= t.next {
			t.turnEnd = t.next + streamTurn
		}
		more := s.advance(run, t)
		if more && t.next < t.turnEnd && len(s.lost) == 0 {
			continue
		}
		(*queue)[0], *queue = nil, (*queue)[1:]
		t.turnEnd = 0
		if t.setListed(more); more {
			s.ready = append(s.ready, t)
		}
	}
}

// advance puts a stream's next bytes into a run, and reports whether the stream may have more.
func (s *Sender) advance(run *run, t *Stream) bool {
	if t.source == nil || len(t.deferred) > 0 {
		return false
	}
	unreleased := t.next - t.released
	t.paused = unreleased >= maxUnreleased || unreleased >= fairUnreleased && s.server.unreleased >= maxUnreleasedByAll
	if t.paused {
		return false
	}
	want := run.room()
	if len(s.woken)+len(s.ready) > 1 {
		want = min(want, int(t.turnEnd-t.next))
	}
	bytes, err := s.read(t, t.next, want)
	if t.source == nil { // the source has stopped its own stream
		return false
	}
	if err != nil && !errors.Is(err, io.EOF) {
		s.abort(run, t)
		return false
	}
	taken := s.put(run, t, t.next, bytes)
	t.next += int64(taken)
	s.server.unreleased += int64(taken)
	s.server.stats.Bytes += uint64(taken)
	if err != nil && taken == len(bytes) {
		t.ended = true
		s.mark(run, extent{stream: t, offset: t.next, form: formEnd})
		return false
	}
	return taken < len(bytes) || len(bytes) == want
}

// repeat puts a lost extent into a run. What does not fit goes back to the front of the lost list.
func (s *Sender) repeat(run *run, lost extent) {
	t := lost.stream
	if t.source == nil && lost.form != formAbort {
		return
	}
	if lost.size == 0 {
		s.mark(run, lost)
		return
	}
	bytes, err := s.read(t, lost.offset, int(lost.size))
	if t.source == nil {
		return
	}
	if err != nil && (!errors.Is(err, io.EOF) || len(bytes) < int(lost.size)) {
		s.abort(run, t)
		return
	}
	if len(bytes) < int(lost.size) {
		t.deferred = append(t.deferred, lost)
		return
	}
	taken := s.put(run, t, lost.offset, bytes)
	s.server.stats.Repeated += uint64(taken)
	if taken < len(bytes) {
		lost.offset, lost.size = lost.offset+int64(taken), lost.size-int32(taken)
		s.lost = slices.Insert(s.lost, 0, lost)
	}
}

// read returns up to size bytes of a stream, which are valid until the next read.
func (s *Sender) read(t *Stream, offset int64, size int) ([]byte, error) {
	buffer := slices.Grow(s.server.bytes[:0], size)[:size]
	s.server.bytes = buffer
	t.woken = false
	n, err := t.source.ReadAt(buffer, offset)
	if t.woken && t.source != nil && n < size { // the source has gained bytes during the call
		n, err = t.source.ReadAt(buffer, offset)
	}
	if errors.Is(err, ErrLoading) {
		s.server.run.loading, err = true, nil
	}
	return buffer[:n], err
}

func (s *Sender) abort(run *run, t *Stream) {
	s.Stop(t.id)
	s.mark(run, extent{stream: t, form: formAbort})
}

// put adds as many bytes to a run as fit, remembers where they went, and returns their number.
func (s *Sender) put(run *run, t *Stream, offset int64, bytes []byte) (taken int) {
	for taken < len(bytes) && run.room() > 0 {
		at := offset + int64(taken)
		number, size := run.add(t.id, formSized, at, bytes[taken:])
		taken += size
		if n := len(s.unsettled); n > 0 {
			last := &s.unsettled[n-1]
			if last.stream == t && int(last.size) == size && last.first+last.cells == number && last.offset+int64(last.cells)*int64(size) == at {
				last.cells++
				continue
			}
		}
		s.unsettled = append(s.unsettled, extent{stream: t, offset: at, first: number, cells: 1, size: int32(size)})
	}
	return taken
}

// mark adds a stream's end or abort to a run, or keeps it for the next run.
func (s *Sender) mark(run *run, e extent) {
	if run.room() == 0 {
		s.lost = append(s.lost, e)
		return
	}
	e.first, _ = run.add(e.stream.id, e.form, e.offset, nil)
	e.cells = 1
	s.unsettled = append(s.unsettled, e)
}

// settle takes the reader's report on all cells before through. What the lost ones held is queued to be sent again.
func (s *Sender) settle(through uint32, lost []uint32) {
	var touched []*Stream
	for len(s.unsettled) > 0 && s.unsettled[0].first < through {
		e := &s.unsettled[0]
		count := min(e.cells, through-e.first)
		for _, number := range lost[countBelow(lost, e.first):countBelow(lost, e.first+count)] {
			s.lost = append(s.lost, extent{stream: e.stream, offset: e.offset + int64(number-e.first)*int64(e.size), size: e.size, form: e.form})
		}
		if len(touched) == 0 || touched[len(touched)-1] != e.stream {
			touched = append(touched, e.stream)
		}
		e.first, e.cells, e.offset = e.first+count, e.cells-count, e.offset+int64(count)*int64(e.size)
		if e.cells == 0 {
			s.unsettled[0], s.unsettled = extent{}, s.unsettled[1:]
		}
	}
	s.settled = through
	// Bytes that are lost for a second time hold up the most, so they go before those that still wait for their first repeat.
	slices.SortStableFunc(s.lost, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	s.release(touched)
}

func countBelow(ascending []uint32, limit uint32) int {
	count, _ := slices.BinarySearch(ascending, limit)
	return count
}

// release tells the sources of some streams what they can forget, and closes those that have arrived whole.
func (s *Sender) release(streams []*Stream) {
	const nothing = 1<<63 - 1
	for _, t := range streams {
		t.needed = nothing
		for _, e := range t.deferred {
			t.needed = min(t.needed, e.offset)
		}
	}
	for _, extents := range [][]extent{s.unsettled, s.lost} {
		for i := range extents {
			e := &extents[i]
			e.stream.needed = min(e.stream.needed, e.offset)
		}
	}
	for _, t := range streams {
		switch {
		case t.source == nil:
		case t.ended && t.needed == nothing:
			s.Stop(t.id)
		default:
			released := min(t.needed, t.next)
			s.server.unreleased -= released - t.released
			t.released = released
			if t.paused && !t.listed {
				t.setListed(true)
				s.ready = append(s.ready, t)
			}
			t.source.Release(released)
		}
	}
}
