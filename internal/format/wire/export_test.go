package wire

// Sum returns what the author of m signs.
func (m *Message) Sum() []byte { return m.sum[:] }
