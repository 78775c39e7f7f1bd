package engine

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// A node's folder holds:
//
//	key                      the seed of its signing key
//	channels/ID.settings     one for each channel that it is in
//	channels/ID.neighbours   whom to dial at the next start
//	channels/ID.leaving      the settings, renamed, until a channel that was left is deleted
//	log/ID/                  the channel's store
const (
	keyFile     = "key"
	channelsDir = "channels"

	settingsExt   = ".settings"
	neighboursExt = ".neighbours"
	leavingExt    = ".leaving"
)

// Settings are what a member stores about a channel. They are kept as JSON, so the names are a format.
type Settings struct {
	Secret      wire.Secret      `json:"secret"`
	Name        string           `json:"name"`
	Introducers []netip.AddrPort `json:"introducers"`
	Members     []netip.AddrPort `json:"members"`
	// FromNow skips the history from before the first join.
	FromNow bool `json:"from_now"`
	// RetainBytes and RetainAge bound the history that is kept. Zero means no bound.
	RetainBytes int64         `json:"retain_bytes"`
	RetainAge   time.Duration `json:"retain_age"`
	Membership
	// Paused keeps the channel off the network.
	Paused bool `json:"paused,omitempty"`
	// Departing is true if the app has left the channel, which stays until its outbox is empty.
	Departing bool `json:"departing,omitempty"`
	// CreateKey is the idempotency key with which the app created the channel, if any.
	CreateKey []byte `json:"create_key,omitempty"`
}

func channelFile(id wire.ChannelID, ext string) string {
	return path.Join(channelsDir, id.String()+ext)
}

func storeDir(id wire.ChannelID) string { return path.Join("log", id.String()) }

func loadKey(config Config) (ed25519.PrivateKey, error) {
	seed, err := store.ReadFile(config.FS, keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		seed = make([]byte, ed25519.SeedSize)
		if config.Key != nil {
			copy(seed, config.Key)
		} else {
			_, _ = config.Rand.Read(seed) // it never fails
		}
		err = store.WriteFile(config.FS, keyFile, seed)
	}
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, wire.ErrMalformed
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func saveSettings(fsys disk.FS, settings Settings) error {
	data, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	return store.WriteFile(fsys, channelFile(settings.Secret.Channel(), settingsExt), data)
}

// loadSettings returns the settings of every channel, and deletes what a crash left of others.
func loadSettings(fsys disk.FS) ([]Settings, error) {
	names, err := fsys.List(channelsDir)
	if err != nil {
		return nil, err
	}
	var all []Settings
	for _, name := range names {
		ext := path.Ext(name)
		id, err := hex.DecodeString(strings.TrimSuffix(name, ext))
		if err != nil || len(id) != len(wire.ChannelID{}) {
			continue
		}
		switch ext {
		case leavingExt:
			err = finishLeaving(fsys, wire.ChannelID(id))
		case settingsExt:
			var data []byte
			if data, err = store.ReadFile(fsys, path.Join(channelsDir, name)); err == nil {
				all = append(all, Settings{})
				err = json.Unmarshal(data, &all[len(all)-1])
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path.Join(channelsDir, name), err)
		}
	}
	return all, nil
}

func saveNeighbours(fsys disk.FS, id wire.ChannelID, state []byte) error {
	return store.WriteFile(fsys, channelFile(id, neighboursExt), state)
}

// loadNeighbours returns nil if they cannot be read, since the invite leads to the channel too.
func loadNeighbours(fsys disk.FS, id wire.ChannelID) []byte {
	state, err := store.ReadFile(fsys, channelFile(id, neighboursExt))
	if err != nil {
		return nil
	}
	return state
}

func beginLeaving(fsys disk.FS, id wire.ChannelID) error {
	if err := fsys.Rename(channelFile(id, settingsExt), channelFile(id, leavingExt)); err != nil {
		return err
	}
	return fsys.SyncDir(channelsDir)
}

// finishLeaving deletes a channel's files if beginLeaving has marked them.
func finishLeaving(fsys disk.FS, id wire.ChannelID) error {
	mark, err := fsys.Open(channelFile(id, leavingExt))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := errors.Join(mark.Close(), store.Destroy(fsys, storeDir(id))); err != nil {
		return err
	}
	for _, ext := range []string{neighboursExt, leavingExt} {
		if err := fsys.Remove(channelFile(id, ext)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fsys.SyncDir(channelsDir)
}
