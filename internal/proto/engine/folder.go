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
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// A node's folder holds:
//
//	key                      the seed of its signing key
//	budget                   its disk budget, if it has had one
//	channels/ID.settings     one for each channel that it is in
//	channels/ID.spare        the same again, written first
//	channels/ID.neighbours   whom to dial at the next start
//	channels/ID.sent         the ID of the last message saved, which shows a loss of the log and the outbox
//	channels/ID.leaving      the settings, renamed, until a channel that was left is deleted
//	log/ID/                  the channel's store
const (
	keyFile     = "key"
	channelsDir = "channels"
	logsDir     = "log"

	settingsExt   = ".settings"
	spareExt      = ".spare"
	neighboursExt = ".neighbours"
	sentExt       = ".sent"
	leavingExt    = ".leaving"
)

// nodeFiles are the small files at the top of a node's folder, which the engine or its driver writes.
var nodeFiles = []string{"port", budgetFile, keyFile}

// litter matches what systems leave in any folder, and what a node leaves that died as it first started.
var litter = []string{"lock", "key.new", "port.new", "lost+found", ".DS_Store", "._*", "Thumbs.db", "desktop.ini", ".gitkeep", ".keep", ".nomedia"}

var (
	// ErrWrongKey means that a folder holds another key than the one given.
	ErrWrongKey = errors.New("the folder belongs to another key")
	// ErrForeignFolder means that a folder is no node's, and is not empty.
	ErrForeignFolder = errors.New("the folder holds other things: give an empty folder, or one that a node has used")
)

// Settings are what a member stores about a channel. They are kept as JSON, so the names are a format.
type Settings struct {
	Secret      wire.Secret      `json:"secret"`
	Name        string           `json:"name"`
	Introducers []netip.AddrPort `json:"introducers"`
	Members     []netip.AddrPort `json:"members"`
	// IntroducerNames are further introducers, as "host:port" with a DNS name.
	IntroducerNames []string `json:"introducer_names,omitempty"`
	// Move is the latest change of introducers that a member has made for all.
	Move frame.Move `json:"move,omitzero"`
	// Invited is true if the invite named members, which may have history. A new channel's names none.
	Invited bool `json:"invited,omitempty"`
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

func storeDir(id wire.ChannelID) string { return path.Join(logsDir, id.String()) }

// CheckFolder fails with ErrForeignFolder unless a folder is a node's or empty. It writes nothing.
func CheckFolder(fsys disk.FS) error {
	names, err := fsys.List(".")
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(litter, func(pattern string) bool {
			matched, _ := path.Match(pattern, name)
			return matched
		})
	})
	if len(names) == 0 || slices.ContainsFunc(nodeFiles, func(name string) bool { return store.IsSmallFile(fsys, name) }) {
		return nil
	}
	for _, dir := range []string{channelsDir, logsDir} {
		if inside, _ := fsys.List(dir); slices.ContainsFunc(inside, func(name string) bool { _, ok := channelOf(name); return ok }) {
			return nil
		}
	}
	return fmt.Errorf("%w (it holds %q)", ErrForeignFolder, names[:min(len(names), 3)])
}

// channelOf returns the channel that a file is named after.
func channelOf(name string) (wire.ChannelID, bool) {
	id, err := hex.DecodeString(strings.TrimSuffix(name, path.Ext(name)))
	if err != nil || len(id) != len(wire.ChannelID{}) {
		return wire.ChannelID{}, false
	}
	return wire.ChannelID(id), true
}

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
	key := ed25519.NewKeyFromSeed(seed)
	if config.Key != nil && !key.Equal(ed25519.NewKeyFromSeed(config.Key.Seed())) {
		return nil, fmt.Errorf("%w: %v", ErrWrongKey, wire.KeyOf(key))
	}
	// A full disk must not stop the node. Each file that it goes on to write has the new version too.
	_ = store.Renew(config.FS, keyFile)
	return key, nil
}

func saveSettings(fsys disk.FS, settings Settings) error {
	data, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	for _, ext := range []string{spareExt, settingsExt} {
		if err := store.WriteFile(fsys, channelFile(settings.Secret.Channel(), ext), data); err != nil {
			return err
		}
	}
	return nil
}

// storedChannels returns the channels that have settings, and deletes what a crash left of others.
func storedChannels(fsys disk.FS) ([]wire.ChannelID, error) {
	names, err := fsys.List(channelsDir)
	var ids []wire.ChannelID
	var last wire.ChannelID
	// The names are sorted, so a channel's are together, and the mark of leaving comes before its settings.
	for _, name := range names {
		switch id, ok := channelOf(name); {
		case !ok || id == last:
		case path.Ext(name) == leavingExt:
			_, last = finishLeaving(fsys, id), id // after a failure, the next start or Join tries again
		case path.Ext(name) == settingsExt || path.Ext(name) == spareExt:
			ids, last = append(ids, id), id
		}
	}
	return ids, err
}

// loadSettings takes them from either file, and writes both anew if one is bad.
func loadSettings(fsys disk.FS, id wire.ChannelID) (Settings, error) {
	settings, err := readSettings(fsys, id, settingsExt)
	spare, spareErr := readSettings(fsys, id, spareExt)
	switch {
	case err == nil && spareErr == nil:
		return settings, nil
	case err != nil && (spareErr != nil || errors.Is(err, store.ErrNewerFormat)):
		return Settings{}, err
	case err != nil:
		settings = spare
	}
	_ = saveSettings(fsys, settings) // a full disk must not keep the channel shut
	return settings, nil
}

func readSettings(fsys disk.FS, id wire.ChannelID, ext string) (Settings, error) {
	name := channelFile(id, ext)
	data, err := store.ReadFile(fsys, name)
	if err != nil {
		return Settings{}, err
	}
	var settings Settings
	if err = json.Unmarshal(data, &settings); err == nil && settings.Secret.Channel() != id {
		err = store.ErrForeign
	}
	if err != nil {
		return Settings{}, fmt.Errorf("%s: %w", name, err)
	}
	return settings, nil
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

// saveLastSent notes a message that is on disk. The note is not synced: an older one only shows fewer losses.
func saveLastSent(fsys disk.FS, id wire.ChannelID, last wire.ID) error {
	return store.WriteNote(fsys, channelFile(id, sentExt), wire.AppendID(nil, last))
}

// loadLastSent reports whether the folder has ever saved a message. The ID is zero if the note cannot be read.
func loadLastSent(fsys disk.FS, id wire.ChannelID) (last wire.ID, sent bool) {
	data, err := store.ReadFile(fsys, channelFile(id, sentExt))
	if err != nil {
		return wire.ID{}, errors.Is(err, store.ErrDamaged)
	}
	r := wire.NewReader(data)
	return r.ID(), true
}

func beginLeaving(fsys disk.FS, id wire.ChannelID) error {
	err := fsys.Rename(channelFile(id, settingsExt), channelFile(id, leavingExt))
	if errors.Is(err, fs.ErrNotExist) {
		err = fsys.Rename(channelFile(id, spareExt), channelFile(id, leavingExt))
	}
	if err != nil {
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
	// The mark goes last, or a power loss could bring the channel back from its spare.
	for _, ext := range []string{neighboursExt, sentExt, spareExt, leavingExt} {
		if err := fsys.Remove(channelFile(id, ext)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fsys.SyncDir(channelsDir); err != nil {
			return err
		}
	}
	return nil
}
