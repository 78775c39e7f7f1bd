package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// This file has what package parkedcache needs to start the searches for gaps that are left over from an earlier wake.

func (v *visited) Visits() bool { return v.client != nil }

func (v *visited) Seek(now mono.Time, gaps []wire.ID) { v.history.Seek(now, gaps) }
