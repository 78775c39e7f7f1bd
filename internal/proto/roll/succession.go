package roll

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
)

// Succeed takes the ID that the folder had before this start. Others may list it although this roll does not.
func (k *Keeper) Succeed(now mono.Time, former link.MemberID) {
	if former != k.Self.ID {
		k.hear(frame.Name{ID: former, Tenure: frame.Replaced})
		k.settle(now)
	}
}
