package keeper

import (
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// EmptyOffer returns a former keeper's call that hands on nothing.
func EmptyOffer(proof *fleet.List, channel wire.ChannelID) []byte {
	return offer{list: proof.Raw, channel: channel}.encode()
}
