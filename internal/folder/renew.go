package folder

import (
	"crypto/ed25519"
	"errors"
	"strconv"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// Remembered is what a running node has in memory of the files at the top of its folder.
type Remembered struct {
	Key ed25519.PrivateKey
	// Line is from PeekLine.
	Line   []byte
	Budget int64
}

// PeekLine returns the data of the file that names the device, or nil. It does not change while a node runs.
func PeekLine(fsys disk.FS) []byte {
	data, _ := smallfile.Peek(fsys, lineFile)
	return data
}

// RenewUnreadable writes anew those of the node's small files that the disk will not read, so that they get other sectors.
// It removes such a file if it is only a hint, as the port and those channels' neighbours are.
func RenewUnreadable(fsys disk.FS, r Remembered, channels []wire.ChannelID) (err error) {
	renew := func(name string, data []byte) { err = errors.Join(err, smallfile.RenewIfUnreadable(fsys, name, data)) }
	renew(keyFile, r.Key.Seed())
	renew(budgetFile, strconv.AppendInt(nil, r.Budget, 10))
	if r.Line != nil {
		renew(lineFile, r.Line)
	}
	renew("port", nil)
	for _, id := range channels {
		renew(channelFile(id, neighboursExt), nil)
	}
	return err
}
