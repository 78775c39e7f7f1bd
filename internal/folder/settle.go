package folder

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// manyChannels is the count from which a sync of the volume is worth its wait for other programs' writes.
const manyChannels = 256

// Settle makes a node's files durable as they are. A folder that has just been copied or unpacked may be only in the
// system's cache, and all that the node confirms rests on it. Settle goes on after an error.
func Settle(fsys disk.FS) error {
	logs, err := fsys.List(logsDir)
	if len(logs) >= manyChannels && errors.Join(fsys.SyncVolume("."), fsys.SyncVolume(logsDir)) == nil {
		return nil
	}
	dirs := []string{channelsDir}
	for _, name := range logs {
		if _, ok := channelOf(name); ok {
			dirs = append(dirs, path.Join(logsDir, name))
		}
	}
	return errors.Join(err, settle(fsys, ownFiles(), dirs, logsDir, "."))
}

// HasManyChannels reports whether a folder is worth opening on demand.
func HasManyChannels(fsys disk.FS) bool {
	logs, _ := fsys.List(logsDir)
	return len(logs) >= manyChannels
}

// SettleNode is Settle for all but the channels' files, which [Listing.Settle] does.
func SettleNode(fsys disk.FS) error { return settle(fsys, ownFiles(), nil, channelsDir, logsDir, ".") }

func ownFiles() []string { return append(slices.Clone(nodeFiles), lineFile, TokenFile) }

// Listing holds the sorted names of the channels' small files.
type Listing []string

// ListChannelFiles returns that of a folder.
func ListChannelFiles(fsys disk.FS) (Listing, error) { return fsys.List(channelsDir) }

// Settle is the package's Settle for one channel.
func (l Listing) Settle(fsys disk.FS, id wire.ChannelID) error {
	var files []string
	prefix := id.String()
	for at, _ := slices.BinarySearch(l, prefix); at < len(l) && strings.HasPrefix(l[at], prefix); at++ {
		files = append(files, path.Join(channelsDir, l[at]))
	}
	return settle(fsys, files, []string{storeDir(id)})
}

// settle syncs some files, all that is in the folders whole, and the names in those and further folders.
func settle(fsys disk.FS, files, whole []string, further ...string) error {
	var errs []error
	for _, dir := range whole {
		names, err := fsys.List(dir)
		errs = append(errs, err)
		for _, name := range names {
			files = append(files, path.Join(dir, name))
		}
	}
	var syncs []disk.Syncer
	for _, name := range files {
		syncs = append(syncs, ifThere(func() error { return syncFile(fsys, name) }))
	}
	for _, dir := range append(whole, further...) {
		syncs = append(syncs, ifThere(func() error { return fsys.SyncDir(dir) }))
	}
	return errors.Join(append(errs, disk.SyncMany(fsys, syncs))...)
}

func ifThere(sync func() error) disk.SyncFunc {
	return func() error {
		if err := sync(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
}

func syncFile(fsys disk.FS, name string) error {
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MayPass reports whether an error of Open is a fault of the disk, and says nothing of what the files hold.
func MayPass(err error) bool { return !lostForGood(err) }
