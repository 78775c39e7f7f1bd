// Package resume encodes that a message is among its device's first since a restore or another loss, so that it may not follow
// all that the device had written or read. It is an optional extension, which a release that does not know it carries unchanged.
//
//	extension 4   the folder mark that the device first had[2] | the date of a restore, or 0 | gave up[1] | the mark that it had before the loss[2]
package resume

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

const extension = wire.ExtensionType(4)

// Notice is what such a message says.
type Notice struct {
	// Device is the folder mark that the device first had.
	Device wire.FolderMark
	// Former, unless zero, is the mark that it has last written under, as far as it knows. A reader may have seen no notice for that.
	Former wire.FolderMark
	Restore
}

// Restore says which messages of other members the device may have read and forgotten. The zero value says none.
type Restore struct {
	// At is in Unix milliseconds. Later messages are not among them.
	At uint64 `json:"at"`
	// GaveUp is true unless the device has got back all that the members which it knew had.
	GaveUp bool `json:"gave_up,omitempty"`
}

// Add returns a list of extensions that also has the notice.
func Add(list wire.Extensions, n Notice) wire.Extensions {
	return list.With(extension, n.Append(nil))
}

// Append encodes the whole notice.
func (n Notice) Append(b []byte) []byte {
	if b = binary.AppendUvarint(append(b, n.Device[:]...), n.At); n.GaveUp {
		return append(append(b, 1), n.Former[:]...)
	}
	return append(append(b, 0), n.Former[:]...)
}

// Read reads what Append wrote.
func Read(r *wire.Reader) (n Notice) {
	r.Fill(n.Device[:])
	n.At, n.GaveUp = r.Uvarint(), r.Byte() != 0
	r.Fill(n.Former[:])
	return n
}

// Of returns a message's notice, if it has one. An erased message says nothing.
func Of(m *wire.Message) (Notice, bool) {
	if len(m.Extensions) == 0 {
		return Notice{}, false
	}
	for kind, value := range m.Extensions.All() {
		if kind == extension && len(value) >= len(wire.FolderMark{}) {
			in := wire.NewReader(value)
			return Read(&in), true
		}
	}
	return Notice{}, false
}
