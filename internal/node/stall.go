package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A call to the disk that hangs under the node's mutex stalls the node. The status must say so, so it alone does not
// wait for the mutex for good. It then comes from notes that have mutexes of their own.

// stallGrace is how long a caller waits for the mutex in any case. A process that was frozen needs it to end its step.
const stallGrace = 500 * time.Millisecond

// ErrStalled is the disk error of a node that is stalled.
var ErrStalled = fmt.Errorf("the disk does not answer: it has held up the whole node for over %v", diskPatience)

// stallWatch tells a step that has stalled from one that is merely under way.
type stallWatch struct {
	// began is when the latest step took the mutex.
	began atomic.Int64
	// found is true from when a caller has given up waiting until the mutex is free again.
	found atomic.Bool
	// waiting counts the steps that wait for the mutex, and armed is true while a timer runs to see whether they get it.
	waiting atomic.Int32
	armed   atomic.Bool
}

// lockWatchfully waits for the mutex, and sees to it that a stall is found although nobody asks for the status.
// A node in which no step has to wait sets no timer.
func (d *Driver) lockWatchfully() {
	d.stall.waiting.Add(1)
	d.armStallWatch()
	d.Mu.Lock()
	d.stall.waiting.Add(-1)
}

func (d *Driver) armStallWatch() {
	if d.stall.armed.Load() || d.stall.armed.Swap(true) {
		return
	}
	time.AfterFunc(diskPatience, func() {
		d.StepUnlessStalled(func(mono.Time) {})
		if d.stall.armed.Store(false); d.stall.waiting.Load() > 0 {
			d.armStallWatch()
		}
	})
}

// StepUnlessStalled runs call under the node's mutex, unless the node is stalled. It reports whether it did.
func (d *Driver) StepUnlessStalled(call func(now mono.Time)) bool {
	if !d.Mu.TryLock() && !d.lockUnlessStalled() {
		return false
	}
	now := d.noticePause()
	defer d.EndStep(now)
	call(now)
	return true
}

func (d *Driver) lockUnlessStalled() bool {
	if d.stall.found.Load() {
		return false
	}
	locked, gone := make(chan struct{}), make(chan struct{})
	go func() {
		d.Mu.Lock()
		select {
		case locked <- struct{}{}:
		case <-gone:
			d.stall.found.Store(false)
			d.Mu.Unlock()
		}
	}()
	for {
		began := d.stall.began.Load()
		select {
		case <-locked:
			return true
		case <-time.After(stallGrace):
		}
		if d.stall.began.Load() == began && d.alarm.now().Sub(mono.Time(began)) >= diskPatience {
			if !d.stall.found.Swap(true) {
				d.Log.Error("the node is stalled", "error", ErrStalled)
				d.owner.StatusChanged()
			}
			close(gone)
			return false
		}
	}
}

// Note is a value as it was last seen, which can be read while the node is stalled.
type Note[T any] struct {
	mu    sync.Mutex
	value T
}

// Get returns the value.
func (n *Note[T]) Get() T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.value
}

// Set replaces the value.
func (n *Note[T]) Set(value T) { n.Change(func(noted *T) { *noted = value }) }

// Change edits the value in place.
func (n *Note[T]) Change(edit func(*T)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit(&n.value)
}
