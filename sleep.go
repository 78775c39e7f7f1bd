package skein

import (
	"errors"
	"io/fs"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk"
)

// A phone's system ends sleeping apps, and starts them again for a push. Such an app calls Sleep right after Open, and
// by then a node that connects at once has dialled all its channels. So a node that ended asleep starts drowsy: it is
// silent until the app says what it wants, or for drowsySpell.

const (
	drowsySpell = time.Second
	// asleepFile exists while the node sleeps. It is a hint, so it is not synced, and failing to write it is no fault.
	asleepFile = "asleep"
)

// slumber is what the driver knows of a node's sleep. The node's mutex guards it.
type slumber struct {
	// marked is true if asleepFile exists.
	marked bool
	// drowsy is true while the engine sleeps although the app has not asked for that.
	drowsy bool
}

func loadSlumber(fsys disk.FS, o Options) slumber {
	file, err := fsys.Open(asleepFile)
	marked := err == nil && file.Close() == nil
	return slumber{marked: marked, drowsy: marked && !o.Asleep}
}

// startSlumber notes a start asleep, or limits a drowsy one. No goroutine of the node runs yet.
func (n *Node) startSlumber(o Options) {
	if o.Asleep {
		n.markAsleep(true)
	} else if n.slumber.drowsy {
		n.workers.Go(func() {
			select {
			case <-time.After(drowsySpell):
				n.step(n.rouse)
			case <-n.done:
			}
		})
	}
}

// rouse ends a drowsy start.
func (n *Node) rouse(e *engine.Node, now mono.Time) {
	if n.slumber.drowsy {
		n.markAsleep(false)
		e.Wake(now)
	}
}

// markAsleep takes the app's word on whether the node sleeps.
func (n *Node) markAsleep(asleep bool) {
	s := &n.slumber
	if s.drowsy = false; asleep == s.marked {
		return
	}
	if asleep {
		file, err := n.disk.Create(asleepFile)
		s.marked = err == nil && file.Close() == nil
	} else {
		err := n.disk.Remove(asleepFile)
		s.marked = err != nil && !errors.Is(err, fs.ErrNotExist)
	}
}

// Sleep says goodbye to the neighbours and goes silent until [Node.Wake]. Send and reading still work.
//
// A restart ends it too. But the next [Open] then stays silent for a second, or until Wake or a Sync, so that a Sleep
// in that time costs no data. [Options.Asleep] does not depend on time.
func (n *Node) Sleep() {
	n.step(func(e *engine.Node, now mono.Time) {
		e.Sleep(now)
		n.markAsleep(true)
	})
}

// Wake reconnects and catches up: after [Node.Sleep], or after the system has frozen the app without one.
func (n *Node) Wake() {
	n.step(func(e *engine.Node, now mono.Time) {
		n.finder.networkChanged()
		e.Wake(now)
		n.markAsleep(false)
	})
}
