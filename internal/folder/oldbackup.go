package folder

import (
	"errors"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// markOldBackup has a channel from a backup of format 2 say that it is restored, as later backups do. Only the lack of
// the spare settings tells it from one that has run, so the spare is left for later.
func markOldBackup(fsys disk.FS, id wire.ChannelID) error {
	name := channelFile(id, settingsExt)
	if _, err := store.PeekFile(fsys, channelFile(id, spareExt)); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if format, err := store.FormatOf(fsys, name); err != nil || format != 2 {
		return err
	}
	settings, err := readSettings(fsys, id, settingsExt, store.PeekFile)
	if err != nil {
		return err
	}
	settings.Restored = true
	return disk.InTurn(settingsSteps(fsys, settings, settingsExt))
}
