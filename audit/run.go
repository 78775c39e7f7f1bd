//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	warmUp   = 5 * time.Second // from starting the nodes to the first message
	calmTime = 3 * time.Second // all must agree for this long before a run ends early
)

// runIsolated builds the product and runs this program again in namespaces of its own. The child is the first
// process there, so the nodes, the mounts and the packet rules all end with it.
func runIsolated(ctx context.Context, o options) error {
	scratch, err := os.MkdirTemp("", "skein-audit")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if o.records == "" {
		o.records = filepath.Join(scratch, "records")
	}
	if err := os.Mkdir(o.records, 0o755); err != nil {
		return err
	}
	if err := o.build(scratch); err != nil {
		return err
	}
	args := slices.Concat([]string{"inside"}, os.Args[2:], []string{"-skein", o.skein, "-records", o.records, "-data", filepath.Join(scratch, "data")})
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS,
	}
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("the run, which needs root, ip and nft: %w", err)
	}
	fmt.Println("seed", o.seed)
	return checkFolders(o.records)
}

// build makes the program to test in a folder, unless one was given.
func (o *options) build(folder string) error {
	if o.skein != "" {
		return nil
	}
	o.skein = filepath.Join(folder, "skein")
	return command("", "go", "build", "-o", o.skein, "kestrel.example/skein/cmd/skein")
}

// runInside is the whole run on one machine.
func runInside(ctx context.Context, o options) error {
	if os.Getpid() != 1 {
		return errors.New(`"inside" changes the network and the mounts, so only "run" may start it`)
	}
	staged, isStaged := stages[o.stage]
	if isStaged {
		o = staged.apply(o)
	}
	g, err := prepare(o)
	if err != nil {
		return err
	}
	in := injector{ctx: ctx, all: g, options: o}
	if in.rec, err = openRecorder(filepath.Join(o.records, faultsName+recordExtension)); err != nil {
		return err
	}
	if in.invite, err = g[0].create(ctx); err != nil {
		return err
	}
	in.load = load{o.seed, o.members, o.rate, time.Now().Add(warmUp), o.duration, nil}
	if isStaged {
		in.load.share = new(atomic.Int64)
	}
	if err := g.each(func(m *member) error { return m.live(ctx, in.load, in.invite, true) }); err != nil {
		return err
	}
	sleep(ctx, time.Until(in.load.start))
	if isStaged {
		in.perform(staged)
	} else {
		in.run()
	}
	healed := time.Now()
	g.settle(ctx, o.settle)
	log.Printf("settling took %.1fs", time.Since(healed).Seconds())
	packets, err := countPackets()
	log.Printf("packets: %s", tally(packets))
	if packets["oversize"] > 0 {
		in.rec.add(event{Kind: broke, Text: fmt.Sprintf("%d packets were over %d bytes", packets["oversize"], largestPacket)})
	}
	defer g.halt(syscall.SIGTERM)
	return errors.Join(err, g.finish(ctx))
}

func prepare(o options) (group, error) {
	if err := openNetwork(o.loss); err != nil {
		return nil, err
	}
	if err := syscall.Mount("proc", "/proc", "proc", 0, ""); err != nil { // strace finds threads there
		return nil, err
	}
	hosts := make([]string, o.members)
	for i := range hosts {
		hosts[i] = loopbackHost(i)
	}
	g, err := newGroup(o, hosts, 0, o.members)
	for i := len(g) - o.trimmers; i < len(g) && err == nil; i++ {
		g[i].retain = o.retain
	}
	for i := 0; i < len(g) && err == nil; i += tmpfsEvery {
		err = syscall.Mount("tmpfs", g[i].disk, "tmpfs", 0, tmpfsSize)
	}
	return g, err
}

// settle waits until all members are idle and have what is due, or for the limit.
func (g group) settle(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for calm := time.Now(); time.Since(calm) < calmTime && sleep(ctx, pollGap); {
		busy := slices.ContainsFunc(g, func(m *member) bool { return !m.app.Load().idle() })
		if busy || time.Since(calm) >= calmTime && !isComplete(g[0].records) {
			calm = time.Now()
		}
	}
}

// isComplete reports whether the records so far show every member with all that it is due.
func isComplete(folder string) bool {
	records, err := readFolders([]string{folder}) // it fails on a line that is being written
	if err != nil {
		return false
	}
	h := newHistory(records)
	h.identify()
	h.eachLife(h.checkOrder) // it finds what an older release passed over
	clear(h.findings)
	h.checkCompleteness()
	return len(h.findings[keepsSaved]) == 0
}

// machineGroup is one machine's share of the members. They are dealt out in blocks.
func machineGroup(o options) (group, error) {
	machines := strings.Split(o.machines, ",")
	if o.machines == "" || o.skein == "" || o.data == "" || o.records == "" {
		return nil, errors.New("give -machines, -skein, -data and -records")
	}
	if o.members%len(machines) != 0 || o.machine < 0 || o.machine >= len(machines) {
		return nil, errors.New("-members must be a multiple of the number of -machines, and -machine an index into them")
	}
	each := o.members / len(machines)
	hosts := make([]string, o.members)
	for i := range hosts {
		hosts[i] = machines[i/each]
	}
	if err := os.MkdirAll(o.records, 0o755); err != nil {
		return nil, err
	}
	return newGroup(o, hosts, o.machine*each, (o.machine+1)*each)
}

// printInvite makes the channel for a run on several machines.
func printInvite(ctx context.Context, o options) error {
	g, err := machineGroup(o)
	if err != nil {
		return err
	}
	invite, err := g[0].create(ctx)
	fmt.Println(invite)
	return err
}

// runMachine runs one machine's members while faults come from outside. Started again after a power loss,
// it goes on from its records.
func runMachine(ctx context.Context, o options) error {
	if o.invite == "" || o.start == 0 {
		return errors.New("give -invite and -start")
	}
	g, err := machineGroup(o)
	if err != nil {
		return err
	}
	defer g.halt(syscall.SIGTERM)
	l := load{o.seed, o.members, o.rate, time.Unix(o.start, 0), o.duration, nil}
	err = g.each(func(m *member) error {
		record, err := readRecord(m.file(recordExtension))
		if err != nil {
			return err
		}
		name := "start"
		if len(record) > 0 {
			name = "restart from outside"
		}
		// What is done from outside is not known here, so the member counts as disturbed until the load ends.
		m.rec.add(event{Kind: fault, Text: name, Until: l.end().UnixMicro(), Members: []int{m.index}})
		return m.live(ctx, l, o.invite, len(splitLives(m.index, record)) == 0)
	})
	if err != nil {
		return err
	}
	sleep(ctx, time.Until(l.end().Add(o.settle)))
	return g.finish(ctx)
}
