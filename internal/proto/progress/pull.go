package progress

import "kestrel.example/skein/internal/base/mono"

// Pull tells whether a member that fetches from keepers takes too long to get past what they have named.
// Its zero value is for one that fetches nothing.
type Pull struct {
	// height is the keepers' top at since.
	height uint64
	since  mono.Time
	// slow is true if the log took too long for the height before.
	slow bool
}

// Measure takes the tops of the member's log and of the keepers'.
func (p *Pull) Measure(now mono.Time, own, keepers uint64) {
	if p.since == 0 || own > p.height {
		*p = Pull{height: keepers, since: now, slow: p.overdue(now)}
	}
}

// DueAt returns when the log should be past the present height.
func (p *Pull) DueAt() mono.Time { return p.since.Add(Stubborn) }

func (p *Pull) overdue(now mono.Time) bool { return p.since != 0 && now >= p.DueAt() }

// Slow reports whether it is late for that, or was for the one before.
func (p *Pull) Slow(now mono.Time) bool { return p.slow || p.overdue(now) }
