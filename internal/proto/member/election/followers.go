package election

import (
	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A member that follows its keepers has no neighbours to count it. So the keepers count it, and tell it the result.

// Census returns the present count.
func (e *Election) Census() (epoch uint64, sketch census.Sketch) { return e.census.Current() }

// Count adds a member that has no links.
func (e *Election) Count(now mono.Time, member wire.Key) {
	epoch, _ := e.census.Current()
	e.HearCensus(now, epoch, census.Of(e.Channel, member))
}

// HearCensus takes another member's count.
func (e *Election) HearCensus(now mono.Time, epoch uint64, sketch census.Sketch) {
	if epoch <= e.lastTerm() && e.census.Hear(now, epoch, sketch) {
		e.notices.countedAt = e.Member.Top()
		e.passOnCensus(now)
	}
}
