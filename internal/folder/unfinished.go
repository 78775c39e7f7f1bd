package folder

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// The repeat of a mute must not lift a ban that has arrived since its first try, so one file lists the lowerings that have
// begun and not ended, latest first. It names no channel and no key:
//
//	row   hash of both[16] | role[1] | Unix seconds[8]
const (
	unfinishedFile            = "lowering"
	targetSize, unfinishedRow = 16, targetSize + 1 + 8
	maxUnfinished             = 256
	// repeatWithin is for how long the same call is taken for a repeat.
	repeatWithin = time.Hour
)

// Lowering is a moderator's call that lowers a key's role.
type Lowering struct {
	Channel wire.ChannelID
	Key     wire.Key
	Role    record.Role
}

// Note stores whether l is unfinished, in place of any other about its key. The function says that, given whether it was.
func (l Lowering) Note(fsys disk.FS, now time.Time, unfinished func(was bool) bool) {
	sum := sha256.Sum256(slices.Concat(l.Channel[:], l.Key[:]))
	stored, _ := smallfile.Peek(fsys, unfinishedFile)
	var rows []byte
	var was bool
	for row := range slices.Chunk(stored[:len(stored)/unfinishedRow*unfinishedRow], unfinishedRow) {
		switch at := time.Unix(int64(binary.BigEndian.Uint64(row[targetSize+1:])), 0); {
		case now.Sub(at).Abs() > repeatWithin:
		case slices.Equal(row[:targetSize], sum[:targetSize]):
			was = record.Role(row[targetSize]) == l.Role
		case len(rows) < (maxUnfinished-1)*unfinishedRow:
			rows = append(rows, row...)
		}
	}
	if unfinished(was) {
		rows = slices.Concat(sum[:targetSize], binary.BigEndian.AppendUint64([]byte{byte(l.Role)}, uint64(now.Unix())), rows)
	}
	switch { // a full disk must not stop a mute
	case slices.Equal(rows, stored):
	case len(rows) > 0:
		_ = smallfile.Write(fsys, unfinishedFile, rows)
	case !errors.Is(fsys.Remove(unfinishedFile), fs.ErrNotExist):
		_ = fsys.SyncDir(".")
	}
}
