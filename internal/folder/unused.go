package folder

import (
	"slices"

	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Unused reports whether no node has run in a folder, which need not exist. It writes nothing.
func Unused(fsys disk.FS) bool {
	channels, _ := fsys.List(channelsDir)
	return len(channels) == 0 && !slices.ContainsFunc(nodeFiles, func(name string) bool { return store.IsSmallFile(fsys, name) })
}
