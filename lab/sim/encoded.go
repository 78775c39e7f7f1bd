package sim

import "kestrel.example/skein/lab/plan"

// noteBacklogSizes has the channel's first member tell the judge the sizes of the preloaded messages. Only sleepers' figures need them.
func (r *run) noteBacklogSizes(room *room) {
	if r.scenario.Sleep.Share == 0 {
		return
	}
	var seq plan.Seq
	for _, b := range room.backlog {
		for i := range b.Messages {
			r.hosts[room.members[0]].recorder.Encoded(0, room.index, seq, len(b.Messages[i].Alone().Raw))
			seq++
		}
	}
}

// noteEncoded tells the judge the size of a message that has just been saved. The author does so for all readers, which keeps
// their logs small.
func (m *member) noteEncoded(s *sending) {
	c := m.node.Channel(s.room.id)
	if c == nil {
		return
	}
	if saved := c.InOutbox(s.id); saved != nil {
		m.recorder.Encoded(m.clock, s.room.index, s.Seq, len(saved.Alone().Raw))
	}
}
