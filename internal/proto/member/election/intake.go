package election

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// intake measures how full hand-overs keep this member's downlink. They come at random from many authors,
// so on a line with room some short run of them arrives many times faster than the mean. On a line that is
// nearly full, none can.
type intake struct {
	// The present run began at runAt, and the present period at since.
	runAt, lastAt, since mono.Time
	runPackets           int
	runBytes, bytes      int
	fastest, fullness    float64
}

func (in *intake) add(now mono.Time, bytes int) {
	in.bytes, in.runBytes = in.bytes+bytes, in.runBytes+bytes
	if now == in.lastAt { // frames of one packet
		return
	}
	in.lastAt = now
	if in.runPackets++; in.runPackets == intakeRun {
		in.fastest = max(in.fastest, float64(in.runBytes)/max(now.Sub(in.runAt), time.Microsecond).Seconds())
		in.runAt, in.runPackets, in.runBytes = now, 0, 0
	}
}

// measure ends a period. One with few runs says nothing.
func (in *intake) measure(now mono.Time) {
	if in.fullness = 0; in.bytes >= leastIntake {
		in.fullness = min(1, float64(in.bytes)/now.Sub(in.since).Seconds()/in.fastest)
	}
	in.since, in.bytes, in.fastest = now, 0, 0
}
