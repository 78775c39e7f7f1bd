package swarm

import (
	"errors"
	"os"
	"path/filepath"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// Preload implements System. The public API has no way to write history, so this goes beneath it.
func (Skein) Preload(p *plan.Plan, channel int, dir string) (record.Position, error) {
	folder, err := disk.OS(dir)
	if err != nil {
		return record.Position{}, err
	}
	end, err := fixture.Preload(folder, wire.Direct{}, p, channel)
	return record.Position(end), errors.Join(err, folder.Close(), os.Remove(filepath.Join(dir, "lock")))
}
