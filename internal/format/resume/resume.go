// Package resume encodes that a message is its device's first since a restore or another loss, so that it may not follow
// all that the device had written. It is an optional extension, which a release that does not know it carries unchanged.
//
//	extension 4   the folder mark that the device first had[2], in a dated message
package resume

import "kestrel.example/skein/internal/format/wire"

const extension = wire.ExtensionType(4)

// Add returns a list of extensions that also says so.
func Add(list wire.Extensions, device wire.FolderMark) wire.Extensions {
	return list.With(extension, device[:])
}

// DeviceOf returns the first mark of the device that resumes with a message, if one does. An erased message says nothing.
func DeviceOf(m *wire.Message) (wire.FolderMark, bool) {
	if len(m.Extensions) == 0 {
		return wire.FolderMark{}, false
	}
	for kind, value := range m.Extensions.All() {
		if kind == extension && len(value) >= len(wire.FolderMark{}) {
			return wire.FolderMark(value), true
		}
	}
	return wire.FolderMark{}, false
}
