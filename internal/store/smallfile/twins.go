package smallfile

import (
	"bytes"
	"errors"
	"slices"

	"kestrel.example/skein/internal/store/framed"
)

// TwinSuffix ends the name of the second copy of a file that no neighbour could give back.
const TwinSuffix = "2"

// Twins is such a pair of small files. What is written takes effect only once both have it, so either can stand in for the other.
type Twins struct {
	Name string
	// Rank is greater for later data.
	Rank func([]byte) uint64
}

func (t Twins) Write(d framed.Dir, data []byte) error {
	if err := Write(d.FS, d.Join(t.Name), data); err != nil {
		return err
	}
	return Write(d.FS, d.Join(t.Name+TwinSuffix), data)
}

// Read returns the later copy, or nil if both are absent or damaged. The other is written anew. If the disk is too full for
// that it is deleted, so that it can never stand in for the later one. A read that fails is an error unless the other copy is good.
func (t Twins) Read(d framed.Dir, names []string) ([]byte, error) {
	data, err := ReadOptional(d, names, t.Name)
	other, otherErr := ReadOptional(d, names, t.Name+TwinSuffix)
	if err := errors.Join(err, otherErr); err != nil && (data == nil && other == nil || errors.Is(err, framed.ErrNewerFormat) || !framed.BlamesBytes(err)) {
		return nil, err
	}
	if bytes.Equal(data, other) {
		return data, nil
	}
	stale := t.Name + TwinSuffix
	if data == nil || t.Rank(other) > t.Rank(data) {
		data, stale = other, t.Name
	}
	if Write(d.FS, d.Join(stale), data) != nil && slices.Contains(names, stale) {
		return data, d.RemoveDurably(d.Join(stale))
	}
	return data, nil
}
