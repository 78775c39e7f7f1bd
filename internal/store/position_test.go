package store

import (
	"testing"
)

func TestPositionsOutlastTheLossOfTheFloorFile(t *testing.T) {
	t.Parallel()
	for count := 60; count < 400; count += 17 {
		p := newPhone(t, Limits{})
		p.hear(count, 1000, 0)
		p.limits.Bytes = 70_000
		p.hear(count, 1000, 0)
		log := readAll(t, p.Store)
		must(t, p.disk.Remove(p.path(floorName)))
		must(t, p.disk.SyncDir(testDir))
		p.restart()
		p.restart()
		rest, err := readFrom(p.Store, log[0].position)
		must(t, err)
		same(t, "the entries after a position", rest, log[1:])
	}
}
