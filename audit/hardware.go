//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// jamPackets is how many packets a second pass in a jam, for each member: about a fifth of what the peak needs.
const jamPackets = 60

// damage kills nodes, and inverts one byte of each one's log, index or outbox.
func (in *injector) damage(g group, d time.Duration) error {
	g.halt(syscall.SIGKILL)
	return g.each(func(m *member) error {
		r := dice(in.load.seed, "damage", m.index, d)
		files := m.files("log/*/*")
		if len(files) == 0 {
			return in.boot(m)
		}
		name := files[r.IntN(len(files))]
		content, err := os.ReadFile(name)
		if len(content) > 0 {
			at := r.IntN(len(content))
			log.Printf("       member %d: byte %d of %d in %s", m.index, at, len(content), filepath.Base(name))
			content[at] ^= 0xff
			err = os.WriteFile(name, content, 0o600)
		}
		return errors.Join(err, in.boot(m))
	})
}

// ruin kills a node, and deletes, zeroes or halves one file of its channel.
func (in *injector) ruin(g group, d time.Duration) error {
	m, r := g[0], dice(in.load.seed, "ruin", g[0].index, d)
	m.halt(syscall.SIGKILL)
	files := slices.Concat(m.files("log/*/*"), m.files("channels/*"))
	if len(files) == 0 || !m.upToDate.Load() {
		return in.boot(m)
	}
	return in.bootWithout(m, r.IntN(3), files[r.IntN(len(files))])
}

func (m *member) files(pattern string) []string {
	names, _ := filepath.Glob(filepath.Join(m.dir(), pattern)) // the patterns are sound
	return names
}

// bootWithout starts a stopped node with only so many halves of some files left, or with 2 only zeros.
// Positions may go stale if one is a segment of the log, so that begins a new life.
func (in *injector) bootWithout(m *member, halves int, files ...string) (err error) {
	for _, name := range files {
		content, readErr := os.ReadFile(name)
		log.Printf("       member %d: %s %s", m.index, []string{"deleted", "halved", "zeroed"}[halves], filepath.Base(name))
		if halves == 2 {
			clear(content)
		}
		if err = errors.Join(err, readErr, os.Remove(name)); halves > 0 {
			err = errors.Join(err, os.WriteFile(name, content[:len(content)*halves/2], 0o600))
		}
	}
	if !slices.ContainsFunc(files, func(name string) bool { return filepath.Ext(name) == ".log" }) {
		return errors.Join(err, in.boot(m))
	}
	m.app.Load().close()
	m.recovers = true
	return errors.Join(err, m.live(in.ctx, in.load, in.invite, true))
}

// failSyncs makes every third sync of each of a node's threads fail for a time.
func (in *injector) failSyncs(g group, d time.Duration) error {
	var trace bytes.Buffer
	cmd := exec.Command("strace", "-f", "-p", strconv.Itoa(g[0].process.Pid),
		"-e", "trace=fsync,fdatasync", "-e", "signal=none", "-e", "inject=fsync,fdatasync:error=EIO:when=2+3")
	cmd.Stderr = &trace
	if err := cmd.Start(); err != nil {
		return err
	}
	sleep(in.ctx, time.Second+d)
	_ = cmd.Process.Signal(syscall.SIGTERM) // it lets go of the node, unless it has failed already
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() > 0 {
		return fmt.Errorf("strace: %w: %.300s", err, &trace)
	}
	log.Printf("       member %d: %d syncs failed", g[0].index, bytes.Count(trace.Bytes(), []byte("(INJECTED)")))
	return nil
}

// jam lets through far fewer packets than the channel needs, as one crowded access point would.
func (in *injector) jam(g group, d time.Duration) error {
	return errors.Join(drop(fmt.Sprintf("limit rate over %d/second burst 100 packets", jamPackets*len(g))), in.wait(g, longestFault+d), drop())
}
