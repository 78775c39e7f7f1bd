//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	nodeFaultGap    = 1500 * time.Millisecond // from the start of one to the next, so several overlap
	networkFaultGap = 2 * time.Second         // from the end of one to the next
	longestFault    = 8 * time.Second         // a partition lasts up to twice this
	tmpfsEvery      = 4                       // one member in so many has a disk that can be filled
	tmpfsSize       = "size=2g"
	diskSlack       = 4 << 20 // bytes left for ballast when a disk shrinks, since the node is still writing
)

// An injector does the faults of a run.
type injector struct {
	ctx     context.Context
	all     group
	load    load
	invite  string
	rec     *recorder
	options options
	cutting sync.Mutex // held during a partition
}

// A blow is one kind of fault: whom it hits, and what it does to them for a time.
type blow struct {
	name    string
	victims func(*rand.Rand) group
	do      func(victims group, d time.Duration) error
}

func (in *injector) nodeBlows() []blow {
	blows := []blow{
		{"kill", in.some(3), in.restart(syscall.SIGKILL)},
		{"kill an author", in.busyAuthor, in.restart(syscall.SIGKILL)},
		{"kill the carrier", in.carrier, in.restart(syscall.SIGKILL)},
		{"stop", in.some(1), in.restart(syscall.SIGTERM)},
		{"pause", in.some(3), in.pause},
		{"pause the carrier", in.carrier, in.pause},
		{"empty disk", in.some(1), in.wipe},
		{"old disk", in.busyAuthor, in.restore},
		{"cloned disk", in.some(2), in.clone},
		{"second process", in.some(1), in.intrude},
		{"full disk", in.fillable, in.fill(in.wait)},
		{"restart on a full disk", in.fillable, in.fill(in.crashTwice)},
	}
	if in.options.fromNow {
		// The last member is never the source of a clone, so no other loses its history.
		blows = append(blows, blow{"join from now", func(*rand.Rand) group { return in.all[len(in.all)-1:] }, in.skipHistory})
	}
	if in.options.hardware {
		blows = append(blows, blow{"damaged record", in.some(3), in.damage}, blow{"failed syncs", in.busyAuthor, in.failSyncs},
			blow{"failed syncs at the carrier", in.carrier, in.failSyncs})
	}
	if in.options.calls {
		blows = append(blows, blow{"restored backup", in.some(1), in.restoreBackup}, blow{"old disk of anybody", in.some(1), in.restore},
			blow{"leave", in.some(1), in.leave}, blow{"sleep", in.some(2), in.doze})
	}
	if in.options.ruin {
		blows = append(blows, blow{"ruined file", in.some(1), in.ruin}, blow{"ruined file of an author", in.busyAuthor, in.ruin})
	}
	return blows
}

func (in *injector) networkBlows() []blow {
	everyone := func(*rand.Rand) group { return in.all }
	blows := []blow{
		{"partition", in.some(len(in.all) / 2), in.partition},
		{"cut off and kill an author", in.busyAuthor, in.locked(in.strand)},
		{"cut off too few for a quorum", in.fewAuthors, in.partition},
		{"one-way partition", in.some(len(in.all) / 4), in.deafen},
		{"destroy a dependency", in.some(1), in.locked(in.orphan)},
		{"kill everyone", everyone, in.locked(func(g group, _ time.Duration) error { return in.restart(syscall.SIGKILL)(g, 0) })},
	}
	if in.options.hardware {
		blows = append(blows, blow{"jam", everyone, in.jam})
	}
	return blows
}

// run deals faults until the load ends, and returns once all are undone. Each kind comes once before any comes twice.
func (in *injector) run() {
	var all sync.WaitGroup
	all.Go(func() {
		in.deal("network", in.networkBlows(), networkFaultGap, func(b blow, victims group, d time.Duration) { in.strike(b, victims, d, true) })
	})
	if in.options.older != "" {
		all.Go(func() {
			sleep(in.ctx, in.load.duration*2/5)
			in.strike(blow{name: "upgrade", do: in.upgrade}, in.all, 0, true) // two versions cannot reach each other
		})
	}
	in.deal("nodes", in.nodeBlows(), nodeFaultGap, func(b blow, victims group, d time.Duration) {
		b.do = in.locked(b.do)
		all.Go(func() { in.strike(b, victims, d, false) })
	})
	all.Wait()
}

func (in *injector) deal(track string, blows []blow, gap time.Duration, strike func(blow, group, time.Duration)) {
	r, stretch := dice(in.load.seed, "faults", track), time.Duration(in.options.stretch)
	if pattern := in.options.without; pattern != "" {
		blows = slices.DeleteFunc(blows, func(b blow) bool { return regexp.MustCompile(pattern).MatchString(b.name) })
	}
	for len(blows) > 0 {
		for _, i := range r.Perm(len(blows)) {
			if !sleep(in.ctx, gap*stretch) || time.Now().After(in.load.end()) {
				return
			}
			strike(blows[i], blows[i].victims(r), stretch*time.Duration(r.Int64N(int64(longestFault))))
		}
	}
}

func (in *injector) strike(b blow, victims group, d time.Duration, network bool) {
	start := now()
	log.Printf("%5.1fs %s %v", time.Since(in.load.start).Seconds(), b.name, victims.indexes())
	if err := b.do(victims, d); err != nil && in.ctx.Err() == nil {
		in.rec.add(event{Kind: broke, Text: fmt.Sprintf("%s: %v", b.name, err)})
	}
	in.rec.add(event{At: start, Until: now(), Kind: fault, Text: b.name, Members: victims.indexes(), Network: network})
}

// some draws members in the order of their indexes, which is the order of locking.
func (in *injector) some(n int) func(*rand.Rand) group {
	return func(r *rand.Rand) (g group) {
		for _, i := range slices.Sorted(slices.Values(r.Perm(len(in.all))[:n])) {
			g = append(g, in.all[i])
		}
		return g
	}
}

func (in *injector) busyAuthor(r *rand.Rand) group { return group{in.all[r.IntN(len(in.all)/4)]} }

// fewAuthors is the busiest members: two, or one too few to give each other a quorum.
func (in *injector) fewAuthors(r *rand.Rand) group { return in.all[:2+r.IntN(quorum-1)] }

func (in *injector) fillable(r *rand.Rand) group {
	return group{in.all[r.IntN(len(in.all)/tmpfsEvery)*tmpfsEvery]}
}

// carrier is a member that says it carries, or any if none does.
func (in *injector) carrier(r *rand.Rand) group {
	anyone := in.some(1)(r)
	for _, m := range in.all {
		if m.app.Load().status.Load().Carrying {
			return group{m}
		}
	}
	return anyone
}

// locked makes a fault wait for those that already hold its victims' processes.
func (in *injector) locked(do func(group, time.Duration) error) func(group, time.Duration) error {
	return func(g group, d time.Duration) error {
		for _, m := range g {
			m.busy.Lock()
			defer m.busy.Unlock()
		}
		return do(g, d)
	}
}

func (in *injector) wait(_ group, d time.Duration) error {
	sleep(in.ctx, d)
	return nil
}

func (in *injector) boot(m *member) error {
	_, _, err := m.boot(in.ctx)
	return err
}

func (in *injector) restart(signal syscall.Signal) func(group, time.Duration) error {
	return func(g group, d time.Duration) error {
		g.halt(signal)
		sleep(in.ctx, d)
		return g.each(in.boot)
	}
}

func (in *injector) crashTwice(g group, d time.Duration) error {
	for range 2 {
		sleep(in.ctx, d/2)
		if err := in.restart(syscall.SIGKILL)(g, 0); err != nil {
			return err
		}
	}
	return nil
}

// upgrade starts the program under test on every member's folder, in waves. Half of the old nodes are killed,
// and half are stopped.
func (in *injector) upgrade(g group, _ time.Duration) error {
	const waves = 3
	return g.each(func(m *member) error {
		sleep(in.ctx, time.Duration(m.index%waves)*nodeFaultGap)
		m.busy.Lock()
		defer m.busy.Unlock()
		m.skein = in.options.skein
		var s status
		a := m.app.Load()
		err := errors.Join(in.restart([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[m.index%2])(group{m}, 0), a.get(in.ctx, a.channel, &s))
		m.rec.add(event{Kind: upgraded, Position: s.End})
		return err
	})
}

func (in *injector) pause(g group, d time.Duration) error {
	return g.each(func(m *member) error {
		err := m.process.Signal(syscall.SIGSTOP)
		sleep(in.ctx, d)
		return errors.Join(err, m.process.Signal(syscall.SIGCONT))
	})
}

// setBack kills a node and starts a new life on the folder given, or on none.
func (in *injector) setBack(m *member, backup string) error {
	m.halt(syscall.SIGKILL)
	m.app.Load().close()
	err := os.RemoveAll(m.dir())
	if err == nil && backup != "" {
		err = os.Rename(backup, m.dir())
	}
	return errors.Join(err, m.live(in.ctx, in.load, in.invite, true))
}

func (in *injector) wipe(g group, _ time.Duration) error { return in.setBack(g[0], "") }

func (in *injector) skipHistory(g group, d time.Duration) error {
	g[0].fromNow.Store(true)
	return in.wipe(g, d)
}

// backUp kills a node, copies its folder to a member's disk and starts it again.
func (in *injector) backUp(from, to *member) (backup string, err error) {
	backup = filepath.Join(to.disk, "backup")
	from.halt(syscall.SIGKILL)
	return backup, errors.Join(command("", "cp", "-a", from.dir(), backup), in.boot(from))
}

func (in *injector) restore(g group, d time.Duration) error {
	g[0].rec.add(event{Kind: backedUp})
	backup, err := in.backUp(g[0], g[0])
	sleep(in.ctx, d)
	if err := errors.Join(err, in.setBack(g[0], backup)); err != nil || in.options.older != "" {
		return err
	}
	return g[0].repeatLast()
}

// clone gives the second member a copy of the first one's disk. Both go on, with the same key. Every other
// member declares such a copy a new device.
// It waits for any partition to end, because the copy would carry messages across.
func (in *injector) clone(g group, _ time.Duration) error {
	in.cutting.Lock()
	defer in.cutting.Unlock()
	backup, err := in.backUp(g[0], g[1])
	g[1].copies = true
	if g[0].skein == in.options.skein { // no older program is promised to open a newer one's folder
		if g[1].skein = g[0].skein; g[1].index%2 == 0 {
			g[1].copies = false
			err = errors.Join(err, command("", g[1].skein, "new-device", "--dir", backup))
		}
	}
	return errors.Join(err, in.setBack(g[1], backup))
}

// intrude starts a second node on a member's folder, which must be refused.
func (in *injector) intrude(g group, _ time.Duration) error {
	ctx, cancel := context.WithTimeout(in.ctx, processTimeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, g[0].skein, "node", "--dir", g[0].dir(), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0").CombinedOutput()
	if err == nil || ctx.Err() != nil {
		return fmt.Errorf("it was not refused: %s", out)
	}
	return nil
}

// fill leaves no free byte on a member's disk while something else happens.
func (in *injector) fill(meanwhile func(group, time.Duration) error) func(group, time.Duration) error {
	return func(g group, d time.Duration) error {
		m := g[0]
		var fs syscall.Statfs_t
		if err := syscall.Statfs(m.disk, &fs); err != nil {
			return err
		}
		size := fmt.Sprintf("size=%d", (fs.Blocks-fs.Bfree)*uint64(fs.Bsize)+diskSlack)
		if err := syscall.Mount("", m.disk, "", syscall.MS_REMOUNT, size); err != nil {
			return err
		}
		ballast := filepath.Join(m.disk, "ballast")
		if err := os.WriteFile(ballast, make([]byte, 4*diskSlack), 0o600); !errors.Is(err, syscall.ENOSPC) {
			return errors.Join(errors.New("the disk did not fill"), err)
		}
		err := errors.Join(meanwhile(g, d), os.Remove(ballast), syscall.Mount("", m.disk, "", syscall.MS_REMOUNT, tmpfsSize))
		if !m.running() {
			err = errors.Join(err, in.boot(m))
		}
		return err
	}
}

// cut separates members from the rest while something else happens, and records exactly when.
func (in *injector) cut(g group, d time.Duration, meanwhile func(group, time.Duration) error) error {
	in.cutting.Lock()
	defer in.cutting.Unlock()
	linked := in.options.older == "" && !slices.ContainsFunc(g, func(m *member) bool { return len(m.app.Load().status.Load().Neighbours) < len(g)+quorum-1 })
	if err := drop(leaving(g), entering(g)); err != nil {
		return err
	}
	start := now()
	err := meanwhile(g, d)
	in.rec.add(event{At: start, Until: now(), Kind: fault, Cut: true, Linked: linked, Members: g.indexes()})
	return errors.Join(err, drop())
}

func (in *injector) partition(g group, d time.Duration) error {
	return in.cut(g, longestFault+d, in.wait)
}

func (in *injector) strand(g group, d time.Duration) error {
	return in.cut(g, longestFault/2+d/2, in.crashTwice)
}

func (in *injector) deafen(g group, d time.Duration) error {
	return errors.Join(drop(entering(g)), in.wait(g, d), drop())
}

// orphan lets a member's small packets out but not its large ones. The member writes a large message and then
// small ones, which depend on it, and loses its disk: the others may hold messages that can never be delivered.
func (in *injector) orphan(g group, _ time.Duration) error {
	const smallPacket, rounds = 700, 5 // bytes; enough rounds for one to pass the loss
	if err := drop(fmt.Sprintf("%s ip length > %d", leaving(g), smallPacket)); err != nil {
		return err
	}
	a := g[0].app.Load()
	a.compose(a.ctx, "asks", maxPayload)
	for range rounds {
		sleep(in.ctx, pollGap)
		a.compose(a.ctx, "adds", smallestPayload)
	}
	return errors.Join(in.wipe(g, 0), drop())
}
