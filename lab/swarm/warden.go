package swarm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/faultdisk"
	"kestrel.example/skein/lab/swarm/record"
)

const (
	// restartDelay is how long a node that ended by itself stays down.
	restartDelay = time.Second
	// maxCrashes is how often one node may crash before the run is given up.
	maxCrashes = 3
)

// warden starts one node and deals it the hits that it cannot deal itself.
type warden struct {
	*swarm
	node    int
	socket  *os.File // held across kills, so that nothing else takes the port; nil under a Network
	meter   *record.Meter
	changed chan struct{} // the schedule has grown
	pushes  chan nudge

	// tenant is the node's life while that is in this process, for other goroutines to look at.
	tenant atomic.Pointer[tenant]

	life    life // nil while the node is down
	frozen  bool
	startAt mono.Time // the node does not start before this
	told    int       // slots that this life has been given
	dealt   mono.Time // hits up to this time have been dealt
	crashes int
	turns   turns
	// backups are the times at which rollbacks may need a copy of the folder, soonest first.
	backups []backup
	copied  map[backup]mono.Time // when each copy was really made
}

// backup is the disk of time from, which a rollback at time until restores.
type backup struct{ from, until mono.Time }

func backupFor(at mono.Time, age time.Duration) backup { return backup{max(0, at.Add(-age)), at} }

// watch runs until ctx ends.
func (w *warden) watch(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, w.stop()) }()
	for {
		next, err := w.step(w.now(), w.history.Load())
		if err != nil {
			return fmt.Errorf("phone %d: %w", w.node, err)
		}
		var ended <-chan error
		if w.life != nil {
			ended = w.life.ended()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(next.Sub(w.now())):
		case <-w.changed:
			w.tell()
		case n := <-w.pushes:
			err = w.dealPush(n, w.history.Load())
		case cause := <-ended:
			err = w.mourn(cause)
		}
		if err != nil {
			return err
		}
	}
}

// step brings the node into the state that history gives for now, and returns when that next changes.
func (w *warden) step(now mono.Time, history *plan.History) (next mono.Time, err error) {
	next = w.plan.Scenario.Deadline().Add(time.Hour)
	for ; len(w.backups) > 0 && w.backups[0].from <= now; w.backups = w.backups[1:] {
		err = errors.Join(err, w.backUp(w.backups[0]))
	}
	for hit := range history.Of(w.node) {
		if w.dealt < hit.At && hit.At <= now {
			err = errors.Join(err, w.deal(hit))
		}
		if hit.Kind.Stops() && hit.End <= now {
			w.startAt = max(w.startAt, hit.End)
		}
		next = earliestAfter(now, next, hit.At, hit.End)
	}
	w.dealt = now
	if err == nil && w.life == nil && now >= w.startAt && !history.Down(w.node, now) && !w.turns.cold {
		err = w.start()
	}
	w.setFrozen(history.Under(w.node, scenario.Pause, now))
	if len(w.backups) > 0 {
		next = min(next, w.backups[0].from)
	}
	nextTurn, turnErr := w.dealTurns(now, history)
	return earliestAfter(now, next, w.startAt, nextTurn), errors.Join(err, turnErr)
}

func earliestAfter(now, next mono.Time, others ...mono.Time) mono.Time {
	for _, at := range others {
		if at > now {
			next = min(next, at)
		}
	}
	return next
}

func (w *warden) start() (err error) {
	s := w.setupOf(w.node)
	s.Started, s.Asleep, s.Cold = w.startAt, s.Sleeps && w.turns.Asleep(), w.turns.cold
	if w.ProfileDir != "" {
		s.Profile = filepath.Join(w.ProfileDir, fmt.Sprintf("phone-%d-from-%dms.prof", w.node, w.now()/mono.Time(time.Millisecond)))
	}
	if w.Command == nil {
		w.life, err = startTenant(w.System, s, w.history.Load(), w.socket)
		started, _ := w.life.(*tenant)
		w.tenant.Store(started)
	} else {
		cmd := w.Command()
		start := cmd.Start
		if w.Network != nil {
			start = func() error { return w.Network.Start(w.node, cmd) }
		}
		w.life, err = startProcess(cmd, start, s, w.socket, w.picks)
	}
	w.told = 0
	w.tell()
	return err
}

func (w *warden) tell() {
	if w.life != nil {
		slots := w.slotsOf(w.node)
		w.life.tell(w.history.Load(), slots[w.told:])
		w.told = len(slots)
	}
}

func (w *warden) setFrozen(frozen bool) {
	if w.life == nil || frozen == w.frozen {
		return
	}
	if w.frozen = frozen; frozen {
		w.life.freeze()
	} else {
		w.life.thaw()
	}
}

func (w *warden) stop() error {
	if w.life == nil {
		return nil
	}
	w.tenant.Store(nil)
	used, err := w.life.kill()
	w.life, w.frozen = nil, false
	w.diary.charge(w.node, used)
	return err
}

// mourn notes that the node has ended by itself, and lets it start again.
func (w *warden) mourn(cause error) error {
	now := w.now()
	w.startAt = now.Add(restartDelay)
	switch {
	case errors.Is(cause, errNoRoom):
	case errors.Is(cause, errKilled) && len(w.Hosts) > 1: // on one machine, only a lack of memory does that
		w.diary.outage(Outage{Kind: scenario.Kill, Nodes: []int{w.node}, At: now, End: w.startAt})
	default:
		crash := fmt.Errorf("phone %d crashed at %.1f s: %w", w.node, now.Sub(0).Seconds(), cause)
		if w.crashes++; w.crashes == maxCrashes {
			return crash
		}
		w.diary.crash(crash)
	}
	return w.stop()
}

func (w *warden) deal(hit plan.Hit) error {
	if !hit.Kind.Stops() {
		return nil
	}
	if err := errors.Join(w.stop(), w.stopSleeper()); err != nil {
		return err
	}
	dir := w.folder(w.node)
	switch hit.Kind {
	case scenario.PowerLoss:
		return faultdisk.PowerLoss(dir)
	case scenario.Vanish:
		return faultdisk.Wipe(dir)
	case scenario.Wipe:
		return errors.Join(faultdisk.Wipe(dir), w.setBack(judge.Wiped))
	case scenario.Rollback:
		b := backupFor(hit.At, hit.Age)
		return errors.Join(faultdisk.Copy(dir, w.backupFolder(b)), os.RemoveAll(w.backupFolder(b)), w.setBack(w.copied[b]))
	default:
		return nil
	}
}

func (w *warden) setBack(to mono.Time) error {
	return w.write(record.Event{Kind: record.SetBack, Then: to})
}

// write adds an event to the record of a node that is down.
func (w *warden) write(e record.Event) error {
	e.At = w.now()
	log, err := record.Append(recordPath(w.Records, w.node), 0)
	if err != nil {
		return err
	}
	return errors.Join(log.Add(e), log.Close())
}

func (w *warden) backupFolder(b backup) string {
	return fmt.Sprintf("%s.from-%d-until-%d", w.folder(w.node), b.from, b.until)
}

// backUp copies the node's folder, unless it is already known that the rollback will spare it.
func (w *warden) backUp(b backup) error {
	known := b.until < w.knownUntil()
	if known && !slices.ContainsFunc(slices.Collect(w.history.Load().Of(w.node)), func(hit plan.Hit) bool {
		return hit.Kind == scenario.Rollback && backupFor(hit.At, hit.Age) == b
	}) {
		return nil
	}
	defer w.setFrozen(w.frozen)
	w.setFrozen(true)
	w.copied[b] = w.now()
	return errors.Join(os.MkdirAll(w.folder(w.node), 0o700), faultdisk.Copy(w.backupFolder(b), w.folder(w.node)))
}
