package engine

import "kestrel.example/skein/internal/format/wire"

// Parks reports whether the bundle id is parked. A reader asks with every packet, so that must not go through all that is.
func (v *visited) Parks(id wire.ID) bool { return v.graph.Holds(id) }
