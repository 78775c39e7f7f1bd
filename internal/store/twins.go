package store

import (
	"bytes"
	"errors"
	"slices"
)

// twinSuffix ends the name of the second copy of a file that no neighbour could give back.
const twinSuffix = "2"

// twins is such a pair of small files. What is written takes effect only once both have it, so either can stand in for the other.
type twins struct {
	name string
	// rank is greater for later data.
	rank func([]byte) uint64
}

func (t twins) write(s *Store, data []byte) error {
	if err := WriteFile(s.fs, s.path(t.name), data); err != nil {
		return err
	}
	return WriteFile(s.fs, s.path(t.name+twinSuffix), data)
}

// read returns the later copy, or nil if both are absent or damaged. The other is written anew. If the disk is too full for
// that it is deleted, so that it can never stand in for the later one. A read that fails is an error unless the other copy is good.
func (t twins) read(s *Store, names []string) ([]byte, error) {
	data, err := s.readOptional(names, t.name)
	other, otherErr := s.readOptional(names, t.name+twinSuffix)
	if err := errors.Join(err, otherErr); err != nil && (data == nil && other == nil || errors.Is(err, ErrNewerFormat) || !blamesBytes(err)) {
		return nil, err
	}
	if bytes.Equal(data, other) {
		return data, nil
	}
	stale := t.name + twinSuffix
	if data == nil || t.rank(other) > t.rank(data) {
		data, stale = other, t.name
	}
	if WriteFile(s.fs, s.path(stale), data) != nil && slices.Contains(names, stale) {
		return data, s.removeDurably(s.path(stale))
	}
	return data, nil
}
