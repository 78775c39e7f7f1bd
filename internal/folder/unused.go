package folder

import (
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// Unused reports whether no node has run in a folder, which need not exist. It writes nothing.
func Unused(fsys disk.FS) bool {
	channels, _ := fsys.List(channelsDir)
	return len(channels) == 0 && !slices.ContainsFunc(nodeFiles, func(name string) bool { return smallfile.Is(fsys, name) })
}
