package sim

// noteEncoded tells the judge the size of a message that has just been saved. The author does so for all readers, which keeps
// their logs small.
func (m *member) noteEncoded(s *sending) {
	c := m.node.Channel(s.room.id)
	if c == nil {
		return
	}
	if saved := c.Unconfirmed(s.id); saved != nil {
		m.recorder.Encoded(m.clock, s.room.index, s.Seq, len(saved.Alone().Raw))
	}
}
