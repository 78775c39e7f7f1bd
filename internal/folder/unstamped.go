package folder

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// maxUnstamped bounds Identity.Unstamped. The highest stay, since a retry is of a recent send.
const maxUnstamped = 256

// Unstamped is a message of an older format, by the folder's key, that came from another member after the upgrade. The
// folder may be an older copy of its author, and cannot look its idempotency key up.
type Unstamped struct {
	ID   wire.ID `json:"id"`
	Size int     `json:"size"`
	// KeySum is a hash of the first unknown key that has come with its payload, if any has.
	KeySum []byte `json:"key_sum,omitempty"`
}

// AddUnstamped notes such a message, unless it is noted.
func (i *Identity) AddUnstamped(m *wire.Message) {
	at, found := slices.BinarySearchFunc(i.Unstamped, m.ID, func(u Unstamped, id wire.ID) int { return u.ID.Compare(id) })
	if !found {
		all := slices.Insert(slices.Clone(i.Unstamped), at, Unstamped{ID: m.ID, Size: len(m.Payload)})
		i.Unstamped = all[max(0, len(all)-maxUnstamped):]
	}
}

// Suspects reports whether u is taken to have been sent under key.
func (u *Unstamped) Suspects(key string) bool { return bytes.Equal(u.KeySum, sumOfKey(key)) }

// Suspect takes one of Unstamped to have been sent under key.
func (i *Identity) Suspect(at int, key string) {
	i.Unstamped = slices.Clone(i.Unstamped)
	i.Unstamped[at].KeySum = sumOfKey(key)
}

func sumOfKey(key string) []byte {
	sum := sha256.Sum256([]byte(key))
	return sum[:]
}
