package folder

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

var (
	// ErrWrongKey means that a folder holds another key than the one given.
	ErrWrongKey = errors.New("the folder belongs to another key")

	errKeyLost = fmt.Errorf("the folder has channels but no file %q: put that back, or give the key; a backup without it was cut short", keyFile)
	errKeyAway = fmt.Errorf("the file %q is a link to something that is not there", keyFile)
)

// LoadKey returns the folder's key, which must be given if that is not nil. A new folder gets given, or else a random one.
func LoadKey(fsys disk.FS, given ed25519.PrivateKey, random io.Reader) (ed25519.PrivateKey, error) {
	seed, err := smallfile.Read(fsys, keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		seed, err = writeKey(fsys, given, random)
	}
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, wire.ErrMalformed
	}
	key := ed25519.NewKeyFromSeed(seed)
	if given != nil && !key.Equal(ed25519.NewKeyFromSeed(given.Seed())) {
		return nil, fmt.Errorf("%w: %v", ErrWrongKey, wire.KeyOf(key))
	}
	_ = RenewKey(fsys) // a full disk must not stop the node, which tries again before it writes anything else
	return key, nil
}

// RenewKey makes older versions refuse the folder. That must come before any other write, since an older version sets a
// channel with newer files aside, and a Join then shelves its unsent messages.
func RenewKey(fsys disk.FS) error {
	if err := smallfile.Renew(fsys, keyFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func writeKey(fsys disk.FS, given ed25519.PrivateKey, random io.Reader) (seed []byte, err error) {
	if err := mayTakeKey(fsys, given); err != nil {
		return nil, err
	}
	seed = make([]byte, ed25519.SeedSize)
	if given != nil {
		copy(seed, given)
	} else {
		_, _ = random.Read(seed) // a generator never fails
	}
	return seed, smallfile.Write(fsys, keyFile, seed)
}

// mayTakeKey keeps a folder's author the same for as long as it has channels. A backup begins with a channel's
// settings and ends with the key, so not even the right key, given by the app, makes a backup without it whole.
func mayTakeKey(fsys disk.FS, given ed25519.PrivateKey) error {
	names, err := fsys.List(".")
	if err != nil {
		return err
	}
	if slices.Contains(names, keyFile) {
		return errKeyAway
	}
	files, err := fsys.List(channelsDir)
	if err != nil {
		return err
	}
	for _, name := range files {
		id, ok := channelOf(name)
		if !ok {
			continue
		}
		settings, _, err := readEither(fsys, id, smallfile.Peek)
		if given == nil || err != nil || settings.Restored {
			return errKeyLost
		}
		if author := settings.Author; author != "" && author != wire.KeyOf(ed25519.NewKeyFromSeed(given.Seed())).String() {
			return fmt.Errorf("%w: %s", ErrWrongKey, author)
		}
	}
	return nil
}
