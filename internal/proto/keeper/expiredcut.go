package keeper

import (
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

// cutChains keeps a cut under 140 KB, which a report has room for beside a full load of parcels. A keeper that fetches expired
// history stops at the first bundle that the cut covers, so the latest authors matter most.
const cutChains = 4096

func (h *host) ExpiredCut(id wire.ChannelID, height uint64) []byte {
	return h.channels[id].ExpiredCut(height).Highest(cutChains).Append(nil)
}

func (h *host) SkipExpired(id wire.ChannelID, height uint64, encoded []byte) {
	expired, err := cut.Parse(encoded)
	if err == nil {
		h.channels[id].SkipExpired(expired.Capped(height))
	}
}
