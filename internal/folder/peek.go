package folder

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// PeekNames returns the names of the channels that a folder is in. It writes nothing, so a node may be running on it.
func PeekNames(fsys disk.FS) (map[wire.ChannelID]string, error) {
	files, err := fsys.List(channelsDir)
	if err != nil {
		return nil, err
	}
	names := map[wire.ChannelID]string{}
	for _, file := range files {
		if id, ok := channelOf(file); ok && names[id] == "" {
			settings, err := PeekSettings(fsys, id)
			if err != nil {
				return nil, err
			}
			if settings.Secret.Channel() == id && !settings.Departing {
				names[id] = settings.Name
			}
		}
	}
	return names, nil
}
