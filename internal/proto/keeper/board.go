package keeper

import "kestrel.example/skein/internal/proto/visit"

// Standings implements engine.Keeper.
func (k *Keeper) Standings() visit.Standings {
	return visit.Standings{List: k.List().Number, Views: k.seats.ReadyViews()}
}

// Leases implements engine.Keeper.
func (k *Keeper) Leases() visit.Leases { return k.seats.InformedUntil() }
