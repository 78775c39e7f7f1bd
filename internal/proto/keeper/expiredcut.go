package keeper

import (
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

func (h *host) ExpiredCut(id wire.ChannelID, height uint64) []byte {
	return h.channels[id].ExpiredCut(height).Append(nil)
}

func (h *host) SkipExpired(id wire.ChannelID, height uint64, encoded []byte) {
	expired, err := cut.Parse(encoded)
	if err == nil {
		h.channels[id].SkipExpired(expired.Capped(height))
	}
}
