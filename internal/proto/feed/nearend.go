package feed

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// nearEnd is how long before the end of its backlog a member looks for a source of the live stream. Finding neighbours takes about that long.
const nearEnd = 3 * time.Second

// approach is how far a reader has come with its backlog.
type approach struct {
	// The member's log had the height from at the time since, which is 0 while the reader has no backlog.
	from  uint64
	since mono.Time
	// near is true from when the rest would take under nearEnd at the pace so far.
	near bool
}

// NearsEnd reports whether the reader will soon have its backlog, or has it and only follows a helper.
func (r *Reader) NearsEnd() bool { return r.approach.near }

// ReviewEnd brings NearsEnd up to date.
func (r *Reader) ReviewEnd(now mono.Time) {
	a, d, top := &r.approach, r.read, r.config.Member.Top()
	switch {
	case r.Secondhand():
		a.near = true
	case !r.Behind() || d != nil && d.ended:
		*a = approach{}
	case a.since == 0:
		a.from, a.since = top, now
	case r.Slicing() && r.complete:
		a.near = true
	default:
		reached := max(top, r.cut, a.from)
		done, rest := float64(reached-a.from), float64(r.goal())-float64(reached)
		a.near = a.near || r.goal() > a.from && now.Sub(a.since).Seconds()*rest < nearEnd.Seconds()*done
	}
}
