package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// block is the unit in which most disks give room. It is most of what a small file takes.
const block = 4096

// Left gives the room that each [Former] takes with its spare, by the name of its file.
type Left map[string]int64

// CountLeft looks at all those files. It leaves out what the disk will not show just now.
func CountLeft(fsys disk.FS) (Left, error) {
	names, err := fsys.List(channelsDir)
	left := Left{}
	for _, name := range names {
		if name = path.Join(channelsDir, strings.TrimSuffix(name, formerSpare)); path.Ext(name) == formerExt && left[name] == 0 {
			left[name] = roomOf(fsys, name) + roomOf(fsys, name+formerSpare)
		}
	}
	return left, err
}

// Recount looks again at the files of one channel.
func (l Left) Recount(fsys disk.FS, id wire.ChannelID) {
	name := formerFile(id)
	l[name] = roomOf(fsys, name) + roomOf(fsys, name+formerSpare)
}

func roomOf(fsys disk.FS, name string) int64 {
	file, err := fsys.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	return (file.Size() + block - 1) / block * block
}

// Bytes returns the sum.
func (l Left) Bytes() (sum int64) {
	for _, bytes := range l {
		sum += bytes
	}
	return sum
}

// Limit forgets the channels that were left first, if all take more than limit. That reads every file, so it frees a quarter more.
func (l Left) Limit(fsys disk.FS, limit int64) error {
	sum := l.Bytes()
	if sum <= limit {
		return nil
	}
	names, dates := slices.Sorted(maps.Keys(l)), map[string]int64{}
	for _, name := range names {
		former, err := readFormer(fsys, name)
		if err != nil && !lostForGood(err) {
			return err
		}
		dates[name] = former.LeftAt
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(dates[a], dates[b]) })
	count := 0
	for ; sum > limit-limit/4; count++ {
		sum -= l[names[count]]
	}
	return l.forget(fsys, names[:count])
}

// ForgetAll deletes what the folder keeps of every channel that it has left.
func (l Left) ForgetAll(fsys disk.FS) error {
	all, err := CountLeft(fsys)
	if err != nil {
		return err
	}
	return l.forget(fsys, slices.Sorted(maps.Keys(all)))
}

// forget spares the channels that the folder is in again, or has yet to delete: those still need their keys.
func (l Left) forget(fsys disk.FS, names []string) error {
	files, err := fsys.List(channelsDir)
	if err != nil || len(files) == 0 {
		return err
	}
	needed := map[string]bool{}
	for _, file := range files {
		if id, ok := channelOf(file); ok && slices.Contains([]string{settingsExt, spareExt, leavingExt}, path.Ext(file)) {
			needed[formerFile(id)] = true
		}
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return needed[name] }) {
		for _, file := range []string{name + formerSpare, name} {
			if err := fsys.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		delete(l, name)
	}
	return fsys.SyncDir(channelsDir)
}
