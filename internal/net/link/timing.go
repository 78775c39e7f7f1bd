package link

import (
	"time"

	"kestrel.example/skein/internal/proto/mono"
)

// StampSize is what a Stamp adds to a packet, in bytes.
const StampSize = 8

// Serials is how many numbers stamps go through.
const Serials = 4

const (
	// maxEcho is the longest that a stamp is held for echoing, and the longest round trip believed.
	maxEcho = 10 * time.Second
	// baseLife is how long a least delay stands: one to two of these. Clocks that differ by 100 ppm
	// drift 6 ms in that time.
	baseLife = 30 * time.Second
	// Samples that exceed twice the timeout by leap count only once they have for leapDoubt.
	leap, leapDoubt = 100 * time.Millisecond, time.Second
	// leastMargin is the least that a timeout exceeds the round trip by, for timers and the neighbour's own work.
	leastMargin = 10 * time.Millisecond
)

// Stamp lets both ends measure a link with no packets of their own. Both times are in microseconds
// and wrap. Their lowest bits number the stamps in turn, so that an echo says which one it is of.
type Stamp struct {
	// Sent is the sender's clock.
	Sent uint32
	// Echo is the last Sent that the sender received, plus how long it has held it. Zero is none.
	Echo uint32
}

func micros(t mono.Time) uint32 { return bare(uint32(t / mono.Time(time.Microsecond))) }

// bare returns a time without its serial.
func bare(stamped uint32) uint32 { return stamped &^ (Serials - 1) }

// Timing estimates a link's round trip, and the queue on the way out, from stamps.
type Timing struct {
	// RTT is smoothed, and MinRTT is the least seen. Both are zero before the first guess or sample.
	RTT, MinRTT time.Duration
	// variation is the smoothed distance of the samples from RTT.
	variation time.Duration

	heardAt, sampledAt, baseAt mono.Time
	leaptAt                    mono.Time // when the samples leapt up, or 0
	// inward is the last queue on the way here, and before the one before it, both ways together.
	inward, before time.Duration
	heard, serial  uint32
	// The delays on the way out include the unknown offset between the clocks.
	outward, base, nextBase uint32
}

// Stamp returns the stamp for a packet sent now.
func (t *Timing) Stamp(now mono.Time) Stamp {
	t.serial = (t.serial + 1) % Serials
	s := Stamp{Sent: max(Serials, micros(now)) | t.serial}
	if t.heard != 0 && now.Sub(t.heardAt) < maxEcho {
		s.Echo = t.heard + micros(now) - micros(t.heardAt)
	}
	return s
}

// Observe takes the stamp of a packet received now. It reports whether that holds an echo.
func (t *Timing) Observe(now mono.Time, s Stamp) bool {
	t.heard, t.heardAt = s.Sent, now
	rtt := time.Duration(micros(now)-bare(s.Echo)) * time.Microsecond
	if s.Echo == 0 || rtt > maxEcho {
		return false
	}
	if rtt = max(rtt, time.Microsecond); t.sampledAt == 0 {
		t.Guess(rtt)
	}
	if t.believes(now, rtt) {
		t.variation += ((rtt - t.RTT).Abs() - t.variation) / 8
		t.RTT += (rtt - t.RTT) / 4
	}
	t.MinRTT = min(t.MinRTT, rtt)
	t.before = t.Queue() + t.inward
	t.outward = bare(s.Sent) - bare(s.Echo)
	switch age := now.Sub(t.baseAt); {
	case t.sampledAt == 0 || age > 2*baseLife:
		t.base, t.nextBase, t.baseAt = t.outward, t.outward, now
	case age > baseLife:
		t.base, t.nextBase, t.baseAt = t.nextBase, t.outward, now
	}
	t.base, t.nextBase = earlier(t.base, t.outward), earlier(t.nextBase, t.outward)
	t.sampledAt, t.inward = now, rtt-t.MinRTT-t.Queue()
	return true
}

// believes reports whether a sample says something of the link. Stamps that waited while either end was
// paused give samples of seconds, and every timeout would follow them.
func (t *Timing) believes(now mono.Time, rtt time.Duration) bool {
	if rtt <= 2*t.Timeout()+leap {
		t.leaptAt = 0
		return true
	}
	if t.leaptAt == 0 {
		t.leaptAt = now
	}
	return now.Sub(t.leaptAt) >= leapDoubt
}

// Guess sets the round trip until the first stamp comes back.
func (t *Timing) Guess(rtt time.Duration) {
	t.RTT = max(rtt, time.Microsecond)
	t.MinRTT, t.variation = t.RTT, t.RTT/4
}

// Timeout returns how long an answer may take before it is likely lost, as in RFC 6298.
func (t *Timing) Timeout() time.Duration { return t.RTT + max(4*t.variation, leastMargin) }

// Reset makes the next sample the first, for a link whose path has changed.
func (t *Timing) Reset() { t.sampledAt = 0 }

// Queue returns how far the last delay on the way out was above the least.
func (t *Timing) Queue() time.Duration { return time.Duration(t.outward-t.base) * time.Microsecond }

// InwardQueue returns about the same for the way here.
func (t *Timing) InwardQueue() time.Duration { return t.inward }

// Standing returns how far both of the last two round trips were above the least. Jitter seldom lasts that long.
func (t *Timing) Standing() time.Duration { return min(t.before, t.Queue()+t.inward) }

func earlier(a, b uint32) uint32 {
	if int32(a-b) < 0 {
		return a
	}
	return b
}
