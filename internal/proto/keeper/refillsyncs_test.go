package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/engine"
)

func TestARefillTakesNoFurtherSyncsToDateItsChannels(t *testing.T) {
	refill := func(birth int64) (syncs int) {
		w := newWorld(t)
		channel, k := w.crowded(), w.keepers[0]
		k.configure = func(c *engine.Config) { c.Birth = func() int64 { return birth } }
		k.wipe()
		w.run(5 * time.Second)
		syncs = k.disk.Syncs()
		stored, err := folder.PeekSettings(k.disk, channel)
		if err != nil || stored.MadeAt != birth || !k.ready() {
			t.Errorf("ready: %v; the stored birth is %d, not %d; %v", k.ready(), stored.MadeAt, birth, err)
		}
		return syncs
	}
	if undated, dated := refill(0), refill(7); dated > undated {
		t.Errorf("%d syncs, and %d on a system that dates no files", dated, undated)
	}
}
