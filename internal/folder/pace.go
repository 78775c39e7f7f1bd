package folder

import (
	"encoding/json"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// paceName is the file of a node's hints about its line. It is a cache: it is never synced, and no backup has it.
const paceName = "pace"

// LoadPace returns what StorePace has stored, or the zero value if that cannot be read.
func LoadPace[T any](fsys disk.FS) (hints T) {
	stored, err := smallfile.Peek(fsys, paceName)
	if err != nil || json.Unmarshal(stored, &hints) != nil {
		return *new(T)
	}
	return hints
}

// StorePace replaces the hints.
func StorePace(fsys disk.FS, hints any) error {
	encoded, err := json.Marshal(hints)
	if err != nil {
		return err
	}
	return smallfile.WriteNote(fsys, paceName, encoded, false)
}
