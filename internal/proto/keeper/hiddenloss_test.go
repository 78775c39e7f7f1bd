package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// The disks are then just as after loneRecord, in which nothing that was kept is lost.
func TestTheSiblingsReportAKeptMessageThatARollbackAndDamageHaveTaken(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, damaged, rolledBack := w.attached(1), w.keepers[0], w.keepers[1]
	ann.keep("hello")
	w.run(2 * time.Second)
	old := rolledBack.disk.Clone()
	w.keepers[2].Node = nil
	ann.keep(strings.Repeat("a", 2000))
	w.run(4 * time.Second)
	ann.phone.Node, damaged.Node, rolledBack.disk = nil, nil, old
	for _, name := range damaged.disk.Files() {
		if strings.HasSuffix(name, ".log") {
			file := must(damaged.disk.Open(name))
			must(file.WriteAt([]byte("zzzz"), file.Size()-1000))
		}
	}
	for _, k := range w.keepers {
		k.start()
	}
	if w.run(time.Minute); damaged.keeper.Status(w.now).Broken != 1 {
		t.Fatal("no keeper reports the loss")
	}
	status := rolledBack.keeper.Status(w.now)
	unmet.Bound(t, !rolledBack.ready() || len(status.Losses) > 0, "the siblings of a damaged keeper should report a kept message that nobody has, and are ready")
}
