package skein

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

var errStalled = fmt.Errorf("the disk does not answer: it has held up the whole node for over %v", diskPatience)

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
func (n *Node) lockWatchfully() {
	n.stall.waiting.Add(1)
	n.armStallWatch()
	n.mu.Lock()
	n.stall.waiting.Add(-1)
}

func (n *Node) armStallWatch() {
	if n.stall.armed.Load() || n.stall.armed.Swap(true) {
		return
	}
	time.AfterFunc(diskPatience, func() {
		n.glance(func(mono.Time) {})
		if n.stall.armed.Store(false); n.stall.waiting.Load() > 0 {
			n.armStallWatch()
		}
	})
}

// glance runs call under the node's mutex, unless the node is stalled. It reports whether it did.
func (n *Node) glance(call func(now mono.Time)) bool {
	if !n.mu.TryLock() && !n.lockUnlessStalled() {
		return false
	}
	now := n.beginStep()
	defer n.unlock(now)
	call(now)
	return true
}

func (n *Node) lockUnlessStalled() bool {
	if n.stall.found.Load() {
		return false
	}
	locked, gone := make(chan struct{}), make(chan struct{})
	go func() {
		n.mu.Lock()
		select {
		case locked <- struct{}{}:
		case <-gone:
			n.stall.found.Store(false)
			n.mu.Unlock()
		}
	}()
	for {
		began := n.stall.began.Load()
		select {
		case <-locked:
			return true
		case <-time.After(stallGrace):
		}
		if n.stall.began.Load() == began && n.alarm.now().Sub(mono.Time(began)) >= diskPatience {
			if !n.stall.found.Swap(true) {
				n.log.Error("the node is stalled", "error", errStalled)
				n.watchers.stirAll()
			}
			close(gone)
			return false
		}
	}
}

// note is a value as it was last seen, which can be read while the node is stalled.
type note[T any] struct {
	mu    sync.Mutex
	value T
}

func (n *note[T]) get() T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.value
}

func (n *note[T]) set(value T) { n.change(func(noted *T) { *noted = value }) }

func (n *note[T]) change(edit func(*T)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit(&n.value)
}
