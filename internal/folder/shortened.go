package folder

import (
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// Cut says that the log has lost its end, or may have, until a recovery for that is stored.
type Cut struct {
	Shortened      bool `json:"shortened,omitempty"`
	MaybeShortened bool `json:"maybe_shortened,omitempty"`
}

func (c *Cut) add(found store.Shortening) {
	c.Shortened = c.Shortened || found == store.Shortened
	c.MaybeShortened = c.MaybeShortened || found == store.MaybeShortened
}

func (c *Cut) shortening() store.Shortening {
	switch {
	case c.Shortened:
		return store.Shortened
	case c.MaybeShortened:
		return store.MaybeShortened
	}
	return store.Intact
}

// noteCut adds a cut to the settings that a store was opened with, and to the stored ones. Those are newer if the
// log is cut while the channel runs.
func noteCut(fsys disk.FS, opened *Settings, found store.Shortening) error {
	opened.add(found)
	stored, _, err := readEither(fsys, opened.Secret.Channel(), smallfile.Peek)
	if lostForGood(err) {
		stored = *opened
	} else if err != nil {
		return err
	}
	stored.add(found)
	return SaveSettings(fsys, stored)
}
