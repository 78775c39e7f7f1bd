package carrier

import (
	"math/bits"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/spread"
)

// Any member can issue a roster, and the carrier that it names may not exist. So the last carrier that
// held its place for settling stays on as caretaker until another has. Authors that doubt the roster hand
// their messages to it too. It publishes them if nobody else carries, and takes its place back.

const (
	// doubtfulChanges is how many changes of carrier in a row are more than an election usually takes.
	doubtfulChanges = 4
	// A carrier outbids another at most once in outbidGap, and only if it still sees half the usual rate.
	outbidGap, usualMemory = 10 * time.Second, 30 * time.Second
	// spreadPerDoubling is about how much longer a bundle takes to reach twice the members.
	spreadPerDoubling = 25 * time.Millisecond
)

// tenure is what a member remembers of changes of carrier.
type tenure struct {
	// seatedAt is when the roster's carrier last changed.
	seatedAt mono.Time
	// settled is the last carrier to have left after holding its place for settling.
	settled netip.AddrPort
	// changes counts the carriers since that one.
	changes int
	// relievedAt is when that one left, or when another member's carried bundle last came.
	relievedAt mono.Time
	// outbidAt is when this member last kept its place against a greater roster.
	outbidAt mono.Time
	// usual is the most messages a second that the channel has had, fading by usualMemory.
	usual flow.Meter
}

func (t *tenure) noteRate(now mono.Time, rate float64) {
	t.usual.Add(now, usualMemory, max(0, rate-t.usual.Count(now, usualMemory)))
}

// outbids reports whether this member stays the carrier although a greater roster names a stranger. When a
// partition heals, that is the roster of the side that had to elect one, which is mostly the smaller. Its
// carrier could publish nothing for the others until it had fetched all that they wrote.
func (c *Carrier) outbids(roster *frame.Roster) bool {
	t, now := &c.tenure, c.links.Now
	return c.Carrying() && c.duty != nil && roster.Len() > 0 && c.rankOf(roster.Crew[0]) < 0 && c.Busy() &&
		now.Sub(t.seatedAt) >= settling && now.Sub(t.outbidAt) >= outbidGap && now.Sub(c.duty.publishedAt) < takeOver &&
		2*c.rate.Rate(now, rateMemory) > t.usual.Count(now, usualMemory) && c.fit()
}

// unseat notes that the roster is about to name another carrier.
func (c *Carrier) unseat() {
	t, now := &c.tenure, c.links.Now
	if now.Sub(t.seatedAt) >= settling {
		t.settled, t.changes, t.relievedAt = c.roster.Crew[0], 0, now
	}
	t.seatedAt, t.changes = now, t.changes+1
}

// doubts reports whether carriers come and go, or the stream has stopped.
func (c *Carrier) doubts() bool {
	return c.tenure.changes >= doubtfulChanges || c.links.Now.Sub(c.fedAt) >= takeOver
}

// caretaker returns the caretaker, if there is one outside the crew.
func (c *Carrier) caretaker() (netip.AddrPort, bool) {
	t := &c.tenure
	return t.settled, t.settled.IsValid() && c.links.Now.Sub(t.seatedAt) < settling && c.rankOf(t.settled) < 0
}

func (c *Carrier) caretaking() bool {
	self, _ := c.host.Reachable()
	addr, ok := c.caretaker()
	return ok && addr == self
}

// caretakerTurn returns when this member, which is not in the crew, may publish p.
func (d *duty) caretakerTurn(p pooled) mono.Time {
	if !d.caretaking() || d.host.Behind() {
		return mono.Never
	}
	// It hears of the new carrier's bundles as late as any member does.
	spreading := time.Duration(bits.Len(uint(d.links.Members/spread.SmallChannel))) * spreadPerDoubling
	return max(p.at, d.tenure.relievedAt.Add(takeOver+4*d.slowness+spreading))
}
