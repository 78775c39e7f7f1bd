package engine

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

func (v *visited) IDAt(at store.Cursor) wire.ID { return v.store.IDAt(at) }

func (v *visited) BundleAt(at store.Cursor) *wire.Bundle {
	b := v.store.BundleAt(at)
	if b == nil && len(v.store.Damaged()) > 0 { // reading it may have shown damage
		(*Channel)(v).planUpkeep(0)
	}
	return b
}

func (v *visited) Incomplete(id wire.ID) bool { return v.graph.Incomplete(id) }

func (v *visited) DroppedFrom() uint64 { return v.graph.DroppedFrom() }
