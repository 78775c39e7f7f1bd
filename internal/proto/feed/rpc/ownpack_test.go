package rpc

import (
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/format/wire"
)

// The members of these tests pack nothing, and their keepers take any rate.

func (n *node) OwnPack(wire.ID) *wire.Bundle { return nil }

func (n *node) AuthorLimit() flow.Limit { return flow.Limit{Rate: 1e12, Burst: 1e12} }
