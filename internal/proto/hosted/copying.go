package hosted

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/visit"
)

// Copy fetches a sibling's heads over their session. On its link the sibling would answer in turn with every phone, and
// in a jam hardly at all. But nothing is kept until the keepers agree, so the jam would last.
func (c *Channel) Copy(sibling fleet.Keeper, heads []wire.ID) {
	if c.copier == nil {
		config := visit.Config{Secret: c.config.Secret, Self: c.config.Keeper.Key(), Sessions: c.config.Calls, Touch: c.member.Touch}
		c.copier = visit.NewCopier(config, c.member, c.config.Seats.List())
	}
	c.copier.Copy(c.member.Now(), sibling, heads)
}

func (c *Channel) tickCopier(now mono.Time) {
	if c.copier != nil && c.copier.Deadline() <= now && !c.copier.Tick(now) {
		c.copier = nil
	}
}
