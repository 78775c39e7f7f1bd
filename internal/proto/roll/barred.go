package roll

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
)

// Bar counts a neighbour that has no role in an owned channel as having left. If it gets one, its own word overrules that.
func (k *Keeper) Bar(now mono.Time, p *mesh.Peer) {
	name := frame.Name{ID: idOf(p), Tenure: frame.Left}
	if e := k.find(name.ID); e != nil {
		name.Turn = e.Turn
	}
	k.hear(name)
	k.settle(now)
}
