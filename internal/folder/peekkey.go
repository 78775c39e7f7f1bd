package folder

import (
	"crypto/ed25519"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// PeekKey returns the folder's key. It writes nothing.
func PeekKey(fsys disk.FS) (ed25519.PrivateKey, error) {
	seed, err := smallfile.Peek(fsys, keyFile)
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, wire.ErrMalformed
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
