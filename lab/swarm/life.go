package swarm

import (
	"context"
	"errors"
	"os"
	"time"

	"kestrel.example/skein/lab/plan"
)

// life is a supervisor's hold on one node, from its start to its kill.
type life interface {
	// tell gives the node the hits known so far, and more to send.
	tell(history *plan.History, slots []plan.Slot)
	// nudge passes on what is due to a sleeper.
	nudge(n nudge)
	// freeze returns once the node's folder stands still. Calls of freeze and thaw alternate.
	freeze()
	thaw()
	// ended yields the reason if the node ends by itself.
	ended() <-chan error
	// kill returns once the node is gone. The node may be frozen.
	kill() (usage, error)
}

// usage is what a node has cost its machine.
type usage struct {
	CPU time.Duration
	RSS int64 // bytes, at the most
}

// tenant is a node that runs within the supervisor's process.
type tenant struct {
	*world
	cancel context.CancelFunc
	end    chan error
	gone   chan struct{}
}

func startTenant(system System, s setup, history *plan.History, socket *os.File) (life, error) {
	w, err := newWorld(s, history, socket)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := &tenant{w, cancel, make(chan error, 1), make(chan struct{})}
	go func() {
		defer close(t.gone)
		t.end <- w.live(ctx, system)
	}()
	return t, nil
}

func (t *tenant) ended() <-chan error { return t.end }

func (t *tenant) freeze() {
	t.gate.lock.Lock()
	t.gate.shut.Store(true)
	t.disk.Hold()
}

func (t *tenant) thaw() {
	t.disk.Release()
	t.gate.shut.Store(false)
	t.gate.lock.Unlock()
}

// kill cuts the node off from its record, the network and its disk before it is closed, so that
// nothing it does on the way out has any effect.
func (t *tenant) kill() (usage, error) {
	err := errors.Join(t.app.log.Close(), t.conn.Close())
	if t.gate.shut.Load() {
		t.thaw()
	}
	t.disk.Unplug()
	t.cancel()
	<-t.gone
	return usage{}, errors.Join(err, t.disk.Close(), t.meter.Close(), t.waste.Close())
}
