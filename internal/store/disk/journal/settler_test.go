package journal

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// gated is a disk on which opening a book waits while the gate is shut. The journal opens one only to settle it.
type gated struct {
	disk.FS
	gate sync.RWMutex
}

func (g *gated) Open(name string) (disk.File, error) {
	if strings.Contains(name, "book") {
		g.gate.RLock()
		defer g.gate.RUnlock()
	}
	return g.FS.Open(name)
}

func TestCommitsGoOnWhileTheFilesOfTheLastGenerationAreSynced(t *testing.T) {
	o := newOwner(4)
	slow := &gated{FS: o.FS}
	o.FS = slow
	o.SettleInBackground()
	slow.gate.Lock()
	for o.generation < 2 || o.current().end < o.current().half/2 { // by then all the syncs have been planned
		check(o.commit(20, o.books...))
	}
	if o.flags&settled != 0 {
		t.Error("the generation is settled, though no file has been synced")
	}
	slow.gate.Unlock()
	for range 2 { // a new file takes two syncs, of which the first is for its name
		o.AwaitChores()
		check(o.commit(20, o.books[0]))
	}
	o.AwaitChores()
	if check(o.commit(20, o.books[0])); o.flags&settled == 0 {
		t.Error("the generation is not settled after the syncs")
	}
}

func TestPowerLossBesideTheBackgroundsSyncsKeepsWhatWasSaved(t *testing.T) {
	o, random := newOwner(6), rand.New(rand.NewPCG(1, 2))
	o.SettleInBackground()
	for o.generation < 30 {
		check(o.commit(random.IntN(300), o.books[random.IntN(len(o.books)):]...))
		wreck := o.disk.Clone()
		wreck.PowerLoss(random)
		if err := o.restart(wreck, false); err != nil {
			t.Fatalf("line %d: %v", o.lines, err)
		}
	}
	check(o.Empty())
	o.disk.PowerLoss(nil)
	check(o.verify(o.disk, false))
}
