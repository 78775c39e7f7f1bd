package store

// ReadRange returns the durable entries that follow one index, up to another. It leaves out what is trimmed. It stops before a
// record that it cannot read, and returns the error only if that leaves it with nothing.
func (s *Store) ReadRange(after, upTo uint64) ([]Entry, error) {
	after, upTo = max(after, s.First().Index), min(upTo, s.End().Index)
	if after >= upTo {
		return nil, nil
	}
	first, err := s.EntryAt(after + 1)
	if err != nil {
		return nil, err
	}
	entries, _ := s.Read(first.Position, append(make([]Entry, 0, upTo-after), first)) // the next call meets the same error
	return entries, nil
}
