package folder

import (
	"crypto/ed25519"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// PeekNames returns the names of the channels that a folder is in. It writes nothing, so a node may be running on it.
func PeekNames(fsys disk.FS) (map[wire.ChannelID]string, error) {
	files, err := fsys.List(channelsDir)
	if err != nil {
		return nil, err
	}
	names := map[wire.ChannelID]string{}
	for _, file := range files {
		if id, ok := channelOf(file); ok && names[id] == "" {
			settings, err := PeekSettings(fsys, id)
			if err != nil {
				return nil, err
			}
			if settings.Secret.Channel() == id && !settings.Departing {
				names[id] = settings.Name
			}
		}
	}
	return names, nil
}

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

// Unused reports whether no node has run in a folder, which need not exist. It writes nothing.
func Unused(fsys disk.FS) bool {
	if slices.ContainsFunc(nodeFiles, func(name string) bool { return smallfile.Is(fsys, name) }) {
		return false
	}
	channels, _ := fsys.List(channelsDir)
	return len(channels) == 0
}
