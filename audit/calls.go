//go:build linux

package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// This file has what apps and operators do besides sending and reading.

const (
	syncGap  = 2 * time.Second  // between an app's calls of sync
	patience = 75 * time.Second // with a recovery: far longer than any drawn fault keeps a member away
)

// startCalls has the app sync, and give up by itself if it may. It leaves a node of an older release alone.
func (a *app) startCalls(upToDate *atomic.Bool, givesUp bool) {
	a.calls = true
	a.tasks.Go(func() {
		for sleep(a.ctx, syncGap) {
			if upToDate.Load() {
				a.sync()
			}
		}
	})
	a.tasks.Go(func() {
		for free := time.Now(); givesUp && sleep(a.ctx, pollGap); {
			s := a.status.Load()
			if s.Recovering == "" {
				free = time.Now()
			}
			if upToDate.Load() && (len(s.Missing) > 0 || time.Since(free) > patience) {
				_ = a.giveUp() // it fails on a full disk, and is called again
				sleep(a.ctx, statusLag)
			}
		}
	})
}

// waiting reports whether a status shows something that this app should have ended.
func (a *app) waiting(s *status) bool { return a.calls && (len(s.Missing) > 0 || s.Recovering != "") }

func (a *app) sync() {
	var s status
	called := now()
	if a.do(a.ctx, http.MethodPost, a.channel+"/sync?wait=10") == nil && a.get(a.ctx, a.channel, &s) == nil {
		a.rec.add(event{At: called, Until: now(), Kind: synced, Position: s.End})
	}
}

func (a *app) giveUp() error {
	s := a.status.Load()
	a.rec.add(event{Kind: gaveUp, IDs: s.Missing, Text: s.Recovering})
	return a.do(a.ctx, http.MethodPost, a.channel+"/give-up")
}

// doze takes nodes off the network by their own calls: one sleeps, and the next pauses its channel.
func (in *injector) doze(g group, d time.Duration) error {
	return g.each(func(m *member) error {
		a := m.app.Load()
		off, on := "/v1/node/sleep", "/v1/node/wake"
		if m != g[0] {
			off, on = a.channel+"/pause", a.channel+"/resume"
		}
		if !m.upToDate.Load() {
			return nil
		}
		return errors.Join(a.do(in.ctx, http.MethodPost, off), in.wait(g, d), a.do(in.ctx, http.MethodPost, on))
	})
}

// archive runs "skein backup" on a working node, and unpacks the file.
func (in *injector) archive(m *member) (backup string, err error) {
	backup = filepath.Join(m.disk, "backup")
	m.rec.add(event{Kind: backedUp})
	return backup, errors.Join(command("", m.skein, "backup", "--dir", m.dir(), backup+".tar"), os.Mkdir(backup, 0o700),
		command("", "tar", "-xf", backup+".tar", "-C", backup), os.Remove(backup+".tar"))
}

func (in *injector) restoreBackup(g group, d time.Duration) error {
	if !g[0].upToDate.Load() {
		return nil
	}
	backup, err := in.archive(g[0])
	sleep(in.ctx, d)
	return errors.Join(err, in.unarchive(g[0], backup))
}

// unarchive starts a new life from a backup.
func (in *injector) unarchive(m *member, backup string) error {
	m.recovers = true
	if err := in.setBack(m, backup); err != nil {
		return err
	}
	if in.options.older != "" && (m.retain > 0 || m.fromNow.Load()) {
		return nil
	}
	return m.repeatLast()
}

// repeatLast has an app that was set back repeat at once the last send that was confirmed, which must be posted once.
// A try that an older release made is recognised only by a folder that gets it back, so the callers leave some out.
func (m *member) repeatLast() error {
	record, err := readRecord(m.file(recordExtension))
	if err != nil {
		return err
	}
	lives := splitLives(m.index, record)
	events, a := lives[len(lives)-2].events, m.app.Load()
	if sure := only(events, confirmed); len(sure) > 0 {
		key := events[slices.IndexFunc(events, func(e event) bool { return e.Kind == saved && e.ID == sure[len(sure)-1].ID })].Key
		try := record[slices.IndexFunc(record, func(e event) bool { return e.Kind == tried && e.Key == key })]
		a.rec.add(event{Kind: retried, Key: key})
		a.tasks.Go(func() { a.insist(a.ctx, try, true) })
	}
	return nil
}

// leave has a member leave, be killed, and join again.
func (in *injector) leave(g group, d time.Duration) error {
	if !g[0].upToDate.Load() {
		return nil
	}
	return errors.Join(in.depart(g[0]), in.crashTwice(g, d), in.rejoin(g[0]))
}

func (in *injector) depart(m *member) error {
	a := m.app.Load()
	a.close()
	return a.do(in.ctx, http.MethodDelete, a.channel)
}

// isGone reports whether a node that left has deleted its copy.
func (m *member) isGone(ctx context.Context) bool {
	var node struct{ Leaving []struct{} }
	return m.app.Load().get(ctx, "/v1/node", &node) == nil && len(node.Leaving) == 0
}

// rejoin goes on with the same life if the leaver still had its log, and otherwise begins a new one.
func (in *injector) rejoin(m *member) error {
	a := m.app.Load()
	position, _ := a.last.Load().(string)
	gone := m.isGone(in.ctx)
	if err := m.join(in.ctx, a.client, in.invite); err != nil {
		return err
	}
	_, err := a.page(in.ctx, "after", position)
	if gone = gone || codeOf(err) == "stale_position"; gone {
		m.rec.add(event{Kind: left})
	}
	m.halt(syscall.SIGKILL)
	return m.live(in.ctx, in.load, in.invite, gone || position == "")
}
