package keeper

import "kestrel.example/skein/internal/format/wire"

// PartialRecords acts as if a sibling of the first release had failed to send all of a channel's records.
func (k *Keeper) PartialRecords(id wire.ChannelID) { k.channels[id].linksForRecords = true }
