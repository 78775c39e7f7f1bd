package swarm

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// Preload implements System. The public API has no way to write history, so this goes beneath it.
func (Skein) Preload(p *plan.Plan, channel int, dir string) (after record.Position, err error) {
	err = inFolder(dir, func(folder disk.FS) error {
		end, err := fixture.Preload(folder, wire.Direct{}, p, channel)
		after = record.Position(end)
		return err
	})
	return after, err
}
