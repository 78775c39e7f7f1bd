package record

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
)

const perSecond = mono.Time(time.Second)

// Recent is how far back Load looks.
const Recent = 5 * time.Second

// Second is what one phone sent and received in one second. Bytes include IP and UDP headers.
type Second struct {
	BytesOut, BytesIn, PacketsOut, PacketsIn atomic.Uint32
	// Carried counts the messages of other authors that it published.
	Carried atomic.Uint32
	// Dropped counts the packets that found a keeper's port full.
	Dropped atomic.Uint32
	// Late sums the nanoseconds for which packets that had arrived waited for the node to take them.
	Late atomic.Int64
}

// Meter counts one phone's traffic by the second. Any number of processes may have it open.
type Meter struct {
	seconds []Second
	origin  mono.Time
	beyond  Second
}

// OpenMeter opens the meter at path, which counts from origin to end.
func OpenMeter(path string, origin, end mono.Time) (*Meter, error) {
	seconds, err := mapped[Second](path, 0, int((end-origin)/perSecond)+1)
	return &Meter{seconds: seconds, origin: origin}, err
}

// At returns the counts of the second that holds a time.
func (m *Meter) At(at mono.Time) *Second {
	if at -= m.origin; at < 0 || int(at/perSecond) >= len(m.seconds) {
		return &m.beyond
	}
	return &m.seconds[at/perSecond]
}

// Sent counts one packet that the phone sent.
func (m *Meter) Sent(at mono.Time, bytes int) {
	s := m.At(at)
	s.BytesOut.Add(uint32(bytes))
	s.PacketsOut.Add(1)
}

// Received counts one packet that reached the phone, and was taken so much later.
func (m *Meter) Received(at mono.Time, bytes int, late time.Duration) {
	s := m.At(at)
	s.Late.Add(int64(late))
	s.BytesIn.Add(uint32(bytes))
	s.PacketsIn.Add(1)
}

// Close unmaps the meter, which must not be used again.
func (m *Meter) Close() error { return unix.Munmap(bytesOf(m.seconds)) }

// Load returns what the phone did from the second that was under way [Recent] ago until now.
func (m *Meter) Load(now mono.Time) (load plan.Load) {
	for at := now; at >= max(m.origin, now.Add(-Recent)); at -= perSecond {
		load.Uploaded += uint64(m.At(at).BytesOut.Load())
		load.Carried += uint64(m.At(at).Carried.Load())
	}
	return load
}
