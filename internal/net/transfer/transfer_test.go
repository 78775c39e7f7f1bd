package transfer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/mono"
)

// The tests on simulated lines are in package session, where they include the handshake and calls beside the streams.

type collector struct {
	bytes []byte
	ended bool
}

func (c *collector) Write(_ mono.Time, p []byte) { c.bytes = append(c.bytes, p...) }
func (c *collector) End(mono.Time, error)        { c.ended = true }

type packet struct {
	number  uint32
	content []byte
}

// pair is a flow and its sender, with one stream open. The test moves their packets.
type pair struct {
	now             mono.Time
	reader          *Reader
	flow            *Flow
	server          Server
	sender          *Sender
	sink            collector
	requests, cells []packet
}

func newPair(source Source) *pair {
	p := &pair{now: mono.Time(time.Hour), reader: NewReader(nil)}
	p.flow = p.reader.NewFlow(p.now, 0, func(number uint32, content []byte) {
		p.requests = append(p.requests, packet{number, slices.Clone(content)})
	})
	p.sender = p.server.NewSender(func(number uint32, content []byte) { p.cells = append(p.cells, packet{number, slices.Clone(content)}) })
	p.flow.Open(p.now, 1, &p.sink)
	p.sender.Open(1, source)
	return p
}

// round passes the requests to the sender, and then those of its cells that the filter does not lose.
func (p *pair) round(t *testing.T, loses func(i int) bool) {
	p.now = p.now.Add(50 * time.Millisecond)
	p.reader.Flush(p.now)
	for _, q := range p.requests {
		if _, err := p.sender.Receive(p.now, q.number, q.content); err != nil {
			t.Fatal(err)
		}
	}
	p.server.Flush(p.now)
	p.now = p.now.Add(50 * time.Millisecond)
	for i, cell := range p.cells {
		if loses != nil && loses(i) {
			continue
		}
		if _, err := p.flow.Receive(p.now, cell.number, cell.content); err != nil {
			t.Fatal(err)
		}
	}
	p.requests, p.cells = nil, nil
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestARequestSurvivesItsEncodingAndFitsAPacket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := arrivals{settled: 1}
		for number := uint32(0); number < maxWindow; {
			number += uint32(rapid.SampledFrom([]int{1, 1, 2, 5, 40, 300}).Draw(t, "step"))
			a.add(0, number, false)
		}
		a.judge(mono.Time(time.Hour), time.Second, func(bool, bool) {})
		q := request{clock: 7, credit: lastCell, overdue: true, pace: 1 << 24, trip: longestTrip, loss: 0.25, cancelled: slices.Repeat([]uint64{1 << 30}, maxCancelled)}
		a.report(&q)
		encoded := q.append(nil)
		var parsed request
		if err := parsed.parse(encoded); err != nil || !reflect.DeepEqual(parsed, q) || len(encoded) > cellSize {
			t.Fatalf("%d bytes, %v: %+v", len(encoded), err, parsed)
		}
	})
}

func TestParityReplacesAnyLostCellsOfARun(t *testing.T) {
	content := randomBytes(3*cellRoom + 100)
	for first := range 7 {
		for second := range first {
			p := newPair(Bytes{content})
			p.reader.window.loss.recent = 0.15
			if p.round(t, func(i int) bool { return i == first || i == second }); !p.sink.ended || !bytes.Equal(p.sink.bytes, content) {
				t.Errorf("without cells %d and %d, one round trip brings %d bytes", second, first, len(p.sink.bytes))
			}
		}
	}
}

func TestACellThatParityHasOvertakenIsNotReadAgain(t *testing.T) {
	content := randomBytes(2 * cellRoom)
	p, discarded := newPair(Bytes{content}), 0
	p.reader.window.loss.recent = 0.15
	p.reader.OnDiscard(func(bytes int) { discarded += bytes })
	var late packet
	p.round(t, func(i int) bool {
		late = p.cells[0]
		return i == 0
	})
	fresh, err := p.flow.Receive(p.now, late.number, late.content)
	if !fresh || err != nil || discarded > 0 || !bytes.Equal(p.sink.bytes, content) {
		t.Errorf("it is fresh: %v, with the error %v; %d bytes were discarded, and %d written", fresh, err, discarded, len(p.sink.bytes))
	}
}

func TestASenderRemembersAWholeWindowInAFewExtents(t *testing.T) {
	p := newPair(Bytes{randomBytes(20 << 20)})
	for p.flow.outstanding() < 500 && !p.sink.ended {
		p.round(t, nil)
		p.reader.window.size, p.reader.window.growth, p.flow.usable = 1000, firstGrowth, 1000
		p.reader.Flush(p.now)
	}
	if p.round(t, nil); len(p.sender.unsettled) == 0 || len(p.sender.unsettled) > 3 {
		t.Errorf("it has %d extents for %d cells", len(p.sender.unsettled), p.sender.sent-p.sender.settled)
	}
}

func TestBytesReadsAcrossItsPieces(t *testing.T) {
	source, p := Bytes{[]byte("ab"), nil, []byte("cde")}, make([]byte, 3)
	if n, err := source.ReadAt(p, 1); string(p[:n]) != "bcd" || err != nil {
		t.Errorf("%q, %v", p[:n], err)
	}
	if n, err := source.ReadAt(p, 3); string(p[:n]) != "de" || !errors.Is(err, io.EOF) {
		t.Errorf("%q, %v", p[:n], err)
	}
}

// FuzzPackets checks that no cell or request causes a panic or an endless loop, at either end.
func FuzzPackets(f *testing.F) {
	f.Add(uint32(12), []byte{flagParity, 0, 0, 0, 0, 2, 1, 5, 5, 5}, []byte{0, 0, 200, 1, 1, 90, 255, 0, 1, 5, 0, 0, 0, 0, 3})
	f.Add(uint32(13), []byte{flagGrouped, 0, 0, 0, 0, 0, 1, 5, 9, 1, 2, 3}, []byte{0, 0, 255, 255, 255, 255, 15, 0, 0, 0, 1, 1, 1, 12})
	content := randomBytes(100_000)
	f.Fuzz(func(t *testing.T, number uint32, cell, request []byte) {
		p := newPair(Bytes{content})
		p.round(t, func(i int) bool { return i%3 == 0 })
		_, cellErr := p.flow.Receive(p.now, number, cell)
		_, requestErr := p.sender.Receive(p.now, 100, request)
		for i := 0; i < 20 && cellErr == nil && requestErr == nil; i++ {
			p.now = p.now.Add(time.Duration(i) * time.Second)
			p.reader.Flush(p.now)
			p.server.Flush(p.now)
		}
		if len(p.cells) > maxWindow+100 {
			t.Errorf("one request has brought %d cells", len(p.cells))
		}
	})
}

// BenchmarkCell measures the CPU that both ends spend on one full cell, without sealing and sending it.
func BenchmarkCell(b *testing.B) {
	reader, now := NewReader(nil), mono.Time(time.Hour)
	var server Server
	var sender *Sender
	flow := reader.NewFlow(now, time.Millisecond, func(number uint32, request []byte) { _, _ = sender.Receive(now, number, request) })
	sender = server.NewSender(func(number uint32, cell []byte) { _, _ = flow.Receive(now, number, cell) })
	flow.Open(now, 1, discard{})
	sender.Open(1, endless{})
	b.ReportAllocs()
	b.SetBytes(int64(cellRoom))
	for server.stats.Cells < uint64(b.N) {
		now = now.Add(time.Millisecond)
		reader.Flush(now)
		server.Flush(now)
	}
}

type discard struct{}

func (discard) Write(mono.Time, []byte) {}
func (discard) End(mono.Time, error)    {}

type endless struct{ Bytes }

func (endless) ReadAt(p []byte, _ int64) (int, error) { return len(p), nil }

func TestAReaderThatNeverReportsCannotMakeSourcesHoldWithoutBound(t *testing.T) {
	var server Server
	now := mono.Time(time.Hour)
	for range 20 {
		sender := server.NewSender(func(uint32, []byte) {})
		sender.Open(1, endless{})
		for number := range uint32(10) {
			q := request{credit: sender.sent + maxWindow, pace: 1 << 24, from: 1, through: 1}
			if _, err := sender.Receive(now, 1+number, q.append(nil)); err != nil {
				t.Fatal(err)
			}
			for range 10 {
				now = now.Add(time.Millisecond)
				server.Flush(now)
			}
		}
	}
	if held := server.stats.Bytes; held < maxUnreleased || held > maxUnreleasedByAll+maxUnreleased {
		t.Errorf("the sources hold %d bytes", held)
	}
}
