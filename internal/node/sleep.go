package node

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

// sleepState is what the driver knows of a node's sleep.
type sleepState struct {
	// found is true if asleepFile existed at the start.
	found bool
	// drowsy is true while the engine sleeps although the app has not asked for that. The node's mutex guards it.
	drowsy bool
	// said holds the app's latest word on whether the node sleeps, until runSleep takes it.
	said chan bool
}

// openSleep makes the start drowsy if the node ended asleep.
func (d *Driver) openSleep(c Config) {
	file, err := d.Disk.Open(asleepFile)
	exists := err == nil && file.Close() == nil
	d.sleep = sleepState{found: exists, drowsy: exists, said: make(chan bool, 1)}
	if c.Asleep {
		d.markAsleep(true)
	}
}

// EndDrowsiness ends a drowsy start.
func (d *Driver) EndDrowsiness(e *engine.Node, now mono.Time) {
	if d.sleep.drowsy {
		d.markAsleep(false)
		e.Wake(now)
	}
}

// markAsleep takes the app's word on whether the node sleeps. It does not wait for the disk, since a phone calls Sleep
// just before it is suspended.
func (d *Driver) markAsleep(asleep bool) {
	d.sleep.drowsy = false
	select {
	case <-d.sleep.said:
	default:
	}
	d.sleep.said <- asleep
}

// runSleep limits a drowsy start, and makes and removes asleepFile until the node closes.
func (d *Driver) runSleep() {
	exists := d.sleep.found
	if exists {
		defer time.AfterFunc(drowsySpell, func() { d.Step(d.EndDrowsiness) }).Stop()
	}
	for asleep := range d.sleep.said {
		switch {
		case asleep == exists:
		case asleep:
			file, err := d.Disk.Create(asleepFile)
			exists = err == nil && file.Close() == nil
		default:
			err := d.Disk.Remove(asleepFile)
			exists = err != nil && !errors.Is(err, fs.ErrNotExist)
		}
	}
}

// Sleep puts the engine to sleep, and notes that for the next start.
func (d *Driver) Sleep() {
	d.Step(func(e *engine.Node, now mono.Time) {
		e.Sleep(now)
		d.way.Stir()
		d.markAsleep(true)
	})
}

// Wake wakes the engine, on a network that may be another one.
func (d *Driver) Wake() {
	d.Step(func(e *engine.Node, now mono.Time) {
		d.finder.networkChanged()
		e.Wake(now)
		d.markAsleep(false)
	})
}

// Drowsy reports whether the engine sleeps although the app has not asked for that. The mutex must be held.
func (d *Driver) Drowsy() bool { return d.sleep.drowsy }
