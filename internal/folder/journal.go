package folder

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"

	"kestrel.example/skein/internal/store/disk"
)

// StartJournal replays the journal. If damage has taken that, any channel may lack its last commits and have no note to
// show it, just as in a backup. So each is marked as restored, and until that has worked the journal stays lost.
func StartJournal(fsys disk.FS, journal disk.Journal, key ed25519.PrivateKey) error {
	sum := sha256.Sum256(append([]byte("skein journal "), key.Seed()...))
	salt := [8]byte(sum[:])
	if err := journal.Start(salt, false); !journal.Lost() {
		return err
	}
	channels, err := Channels(fsys)
	for _, id := range channels {
		settings, failed := LoadSettings(fsys, id)
		if settings.Restored = true; failed == nil {
			failed = SaveSettings(fsys, settings)
		}
		if !lostForGood(failed) {
			err = errors.Join(err, failed)
		}
	}
	return errors.Join(err, journal.Start(salt, err == nil))
}
