package keeper

import "kestrel.example/skein/internal/proto/feed/rpc"

// Standings implements engine.Keeper.
func (k *Keeper) Standings() rpc.Standings {
	return rpc.Standings{List: k.List().Number, Views: k.seats.ReadyViews(), LeasesCut: k.seats.LeasesCut()}
}

// Leases implements engine.Keeper.
func (k *Keeper) Leases() rpc.Leases { return k.seats.InformedUntil() }
