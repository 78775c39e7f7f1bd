package folder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/directory"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// Files is what an open channel starts from.
type Files struct {
	Settings   Settings
	Store      *store.Store
	Neighbours []byte
	Records    Records
}

// Open opens a channel that the folder is in. After an error, the result still has the settings if they could be read.
// It may sync.
func Open(fsys disk.FS, id wire.ChannelID, options store.Options) (Files, error) {
	settings, err := LoadSettings(fsys, id)
	if err != nil {
		return Files{}, err
	}
	return open(fsys, settings, options)
}

func open(fsys disk.FS, settings Settings, options store.Options) (Files, error) {
	id := settings.Secret.Channel()
	records, err := loadRecords(fsys, &settings)
	if err != nil {
		return Files{Settings: settings}, fmt.Errorf("channel %s: %w", id, err)
	}
	l, _ := readLine(fsys, smallfile.Peek) // NewDevice has told each channel too, unless it failed
	forked := settings.follow(l) || settings.Unopened
	log, err := OpenStore(fsys, &settings, options)
	outdated := forked || settings.Format < settingsFormat || settings.Author != options.Author.String()
	if err == nil && settings.Format < settingsFormat {
		if err = settings.upgrade(log, options); err != nil {
			_ = log.Close() // nothing was written
		}
	}
	if err != nil {
		return Files{Settings: settings}, fmt.Errorf("channel %s: %w", id, err)
	}
	if forked {
		settings.noteFork(log)
	}
	if outdated {
		settings.Author = options.Author.String()
		_ = SaveSettings(fsys, settings) // a full disk must not keep the channel shut
	}
	return Files{settings, log, loadNeighbours(fsys, id), records}, nil
}

// PeekSettings returns a channel's stored settings, or zero ones if its files hold none that this version can use.
// It writes nothing.
func PeekSettings(fsys disk.FS, id wire.ChannelID) (Settings, error) {
	settings, _, err := readEither(fsys, id, smallfile.Peek)
	if lostForGood(err) {
		return Settings{}, nil
	}
	return settings, err
}

// ErrHalfJoined means that a join has failed and left settings on the disk, from which the next start opens the channel.
var ErrHalfJoined = errors.New("its settings could not be removed")

// unjoin removes the settings of a first join that has failed with cause, so that it does not hold after a restart.
func unjoin(fsys disk.FS, id wire.ChannelID, cause error) error {
	for _, ext := range []string{settingsExt, spareExt} {
		name := channelFile(id, ext)
		if err := fsys.Remove(name); err == nil || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if _, err := smallfile.Peek(fsys, name); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w, and %w", cause, ErrHalfJoined)
		}
	}
	_ = fsys.SyncDir(channelsDir) // a retry that succeeds syncs this folder too
	return cause
}

// Join stores a channel's settings, durably, and opens it. Aside says that the folder has files of the channel which
// could not be opened before.
func Join(fsys disk.FS, settings Settings, aside bool, options store.Options) (Files, error) {
	settings.Author = options.Author.String()
	err := FinishLeaving(fsys, settings.Secret.Channel())
	if err == nil {
		err = settings.joinFirst(fsys, options)
	}
	if err == nil {
		err = settings.resume(fsys, settings.Secret.Channel())
	}
	if err == nil && aside {
		settings, err = reclaim(fsys, settings, options)
	}
	if err != nil {
		return Files{}, err
	}
	var files Files
	if err = SaveSettings(fsys, settings); err == nil {
		files, err = open(fsys, settings, options)
	}
	if err != nil && !aside {
		err = unjoin(fsys, settings.Secret.Channel(), err)
	}
	if err == nil {
		createHeads(fsys, settings.Secret.Channel(), files.Store)
	}
	return files, err
}

// reclaim returns the settings with which to open a channel that was set aside. The channel goes on where it was if
// its files can be opened now. They are shelved only if their content rules that out: any other error may pass, and
// they may hold the only copy of a message.
func reclaim(fsys disk.FS, fresh Settings, options store.Options) (Settings, error) {
	id, rejoined := fresh.Secret.Channel(), fresh
	if old, err := LoadSettings(fsys, id); err == nil {
		rejoined = old
		rejoined.Rejoin(fresh)
	} else if !lostForGood(err) { // fresh settings would replace the folder's identity
		return fresh, err
	}
	s, err := OpenStore(fsys, &rejoined, options)
	switch {
	case errors.Is(err, store.ErrForeign) || errors.Is(err, store.ErrNewerFormat):
		return fresh, store.Shelve(fsys, storeDir(id))
	case err != nil:
		return fresh, err
	}
	return rejoined, s.Close()
}

// Rejoin takes the settings of a later join, but for what only the first join decides.
func (s *Settings) Rejoin(later Settings) {
	later.Invited, later.FromNow, later.Membership = s.Invited, s.FromNow, s.Membership
	*s = later
}

// AllIntroducers returns the channel's introducers, by address and by name.
func (s *Settings) AllIntroducers() directory.List {
	return directory.List{Addrs: s.Introducers, Names: s.IntroducerNames}
}

// NewMembership returns that of a folder that joins for the first time.
func NewMembership(random *rand.Rand) Membership {
	return Membership{Format: settingsFormat, Mark: newMark(random), Joining: true}
}

// DrawMark starts a new chain of messages, for a folder that might otherwise repeat heights of its old one.
func (m *Membership) DrawMark(random *rand.Rand) {
	first, before := m.JoinedWith(), *m
	for m.Mark == first || before.HasMark(m.Mark) {
		m.Mark = newMark(random)
	}
	m.FirstMark, m.PriorMark = &first, nil
}

// newMark never returns zero, which is the mark of format 1.
func newMark(random *rand.Rand) (mark wire.FolderMark) {
	binary.BigEndian.PutUint16(mark[:], uint16(1+random.UintN(math.MaxUint16)))
	return mark
}
