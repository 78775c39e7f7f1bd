package skein

import (
	"errors"
	"io/fs"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
)

// A phone's system ends sleeping apps, and starts them again for a push. Such an app calls Sleep right after Open, and
// by then a node that connects at once has dialled all its channels. So a node that ended asleep starts drowsy: it is
// silent until the app says what it wants, or for drowsySpell.

const (
	drowsySpell = time.Second
	// asleepFile exists while the node sleeps. It is a hint, so it is not synced, and failing to write it is no fault.
	asleepFile = "asleep"
)

// slumber is what the driver knows of a node's sleep.
type slumber struct {
	// found is true if asleepFile existed at the start.
	found bool
	// drowsy is true while the engine sleeps although the app has not asked for that. The node's mutex guards it.
	drowsy bool
	// said holds the app's latest word on whether the node sleeps, until runSlumber takes it.
	said chan bool
}

// openSlumber makes the start drowsy if the node ended asleep.
func (n *Node) openSlumber(o Options) {
	file, err := n.disk.Open(asleepFile)
	exists := err == nil && file.Close() == nil
	n.slumber = slumber{found: exists, drowsy: exists, said: make(chan bool, 1)}
	if o.Asleep {
		n.markAsleep(true)
	}
}

// rouse ends a drowsy start.
func (n *Node) rouse(e *engine.Node, now mono.Time) {
	if n.slumber.drowsy {
		n.markAsleep(false)
		e.Wake(now)
	}
}

// markAsleep takes the app's word on whether the node sleeps. It does not wait for the disk, since a phone calls Sleep
// just before it is suspended.
func (n *Node) markAsleep(asleep bool) {
	n.slumber.drowsy = false
	select {
	case <-n.slumber.said:
	default:
	}
	n.slumber.said <- asleep
}

// runSlumber limits a drowsy start, and makes and removes asleepFile until the node closes.
func (n *Node) runSlumber() {
	exists := n.slumber.found
	if exists {
		defer time.AfterFunc(drowsySpell, func() { n.step(n.rouse) }).Stop()
	}
	for asleep := range n.slumber.said {
		switch {
		case asleep == exists:
		case asleep:
			file, err := n.disk.Create(asleepFile)
			exists = err == nil && file.Close() == nil
		default:
			err := n.disk.Remove(asleepFile)
			exists = err != nil && !errors.Is(err, fs.ErrNotExist)
		}
	}
}

// Sleep says goodbye to the neighbours and goes silent until [Node.Wake]. Send and reading still work.
// A [Channel.Resume] that the keepers have yet to hear of goes on until they have, or the node closes.
//
// A restart ends it too. But the next [Open] then stays silent for a second, or until Wake or a Sync, so that a Sleep
// in that time costs no data. [Options.Asleep] does not depend on time.
func (n *Node) Sleep() {
	n.step(func(e *engine.Node, now mono.Time) {
		e.Sleep(now)
		n.way.Stir()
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
