package store

import (
	"errors"

	"kestrel.example/skein/internal/store/disk"
)

// No later Open can see a loss in files that have been repaired. So the owner stores what was found before any repair,
// and hands it to each Open until it has acted on it. A start that is interrupted then ends as it would have.

// Shortening says whether a log was once longer.
type Shortening uint8

// The shortenings, in ascending order.
const (
	Intact Shortening = iota
	// MaybeShortened is for an end that may be a torn write as well as damage.
	MaybeShortened
	Shortened
)

// noteRoom is how much of the reserve is freed at a time for the owner's note.
const noteRoom = 16 << 10

// mayCut reports whether the owner has stored the loss that Open has found so far, if any. Otherwise the log is Lost,
// and its files must stay as they are.
func (s *Store) mayCut() bool {
	if s.shortened <= s.noted || s.options.BeforeCut == nil {
		return true
	}
	note := func() error { return s.options.BeforeCut(s.shortened) }
	err := note()
	if errors.Is(err, disk.ErrFull) && s.options.Reserve != nil { // a log that is Lost cannot be sealed, and so not trimmed
		err = s.options.Reserve.Draw(noteRoom, 0, note)
	}
	if s.failed(err) != nil {
		s.lost = true
		return false
	}
	s.noted = s.shortened
	return true
}
