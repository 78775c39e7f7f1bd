package sim

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/plan"
)

// checkCites ends the run if a message has entered the log without one of its deps, unless the member has had that dep, has stored
// it as a gap, or its app has declined it. A refill stops at what the log has, so nothing would ever bring such a dep.
// The simulator works out for itself what the app has declined.
func (m *member) checkCites(s *seat, message *wire.Message) {
	if !slices.ContainsFunc(message.Deps, s.channel.Overlooks) {
		return
	}
	id, overlooked := message.ID, slices.DeleteFunc(slices.Clone(message.Deps), func(dep wire.ID) bool { return !s.channel.Overlooks(dep) })
	m.world.later(m.host, func() error {
		s.lineage.refresh()
		for _, dep := range overlooked {
			if seq := s.lineage.seqOf(dep); seq != plan.Corrupt && !s.notOwed.has(int(seq)) {
				return fmt.Errorf("phone %d: its log has %v of channel %d without %v, which it has neither had, declined nor stored as a gap", m.index, id, s.index, dep)
			}
		}
		return nil
	})
}
