package keeper

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/keeper/mirror"
)

// This file connects the keeper to package mirror.

func (k *Keeper) newMirrors() *mirror.Service {
	config := k.node.MirrorConfig()
	config.List, config.Silent, config.Origin = k.List, k.seats.Silent, k.origin
	return mirror.New(config)
}

func (k *Keeper) origin(id wire.ChannelID) mirror.Origin {
	c, _, refusal := k.Seat(id)
	if refusal != 0 {
		return nil
	}
	return c.Hosted().Origin()
}

// Mirrors returns the keeper's part in mirroring.
func (k *Keeper) Mirrors() *mirror.Service { return k.mirrors }

// ServeMirrored implements engine.Keeper.
func (k *Keeper) ServeMirrored(r session.Request) bool { return k.mirrors.ServePhone(k.node.Now(), r) }
