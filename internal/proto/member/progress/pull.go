package progress

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Pull tells whether a member that fetches from keepers takes too long to get past what they have named.
// Its zero value is for one that fetches nothing.
type Pull struct {
	// head is the keepers' highest at since.
	head  wire.ID
	since mono.Time
	// slow is true if the log took too long for the head before.
	slow bool
}

// Measure takes the keepers' highest head. The log's own height would not do, since each send raises it.
func (p *Pull) Measure(now mono.Time, head wire.ID, has func(wire.ID) bool) {
	if p.since == 0 || head != p.head && (p.head == wire.ID{} || has(p.head)) {
		*p = Pull{head: head, since: now, slow: p.overdue(now)}
	}
}

// DueAt returns when the log should be past the present head.
func (p *Pull) DueAt() mono.Time { return p.since.Add(Stubborn) }

func (p *Pull) overdue(now mono.Time) bool { return p.since != 0 && now >= p.DueAt() }

// Slow reports whether it is late for that, or was for the one before.
func (p *Pull) Slow(now mono.Time) bool { return p.slow || p.overdue(now) }
