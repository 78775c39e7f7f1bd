//go:build linux

package main

import (
	"errors"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"
)

// A stage is a case with scripted faults. Its records are checked like any others, and it adds what it expects itself.
type stage struct {
	members, trimmers int     // the last members trim
	rate              float64 // messages a second while the load is on
	play              func(s scene, g group)
}

const (
	stagedLimit = 100_000          // bytes that a member keeps, if it trims
	searchTime  = 60 * time.Second // by which a gap is reported or given up: 50 s as documented, and time to link
	linkTime    = 30 * time.Second // for a member that is back to be found, and to catch up
)

func (st stage) apply(o options) options {
	o.members, o.trimmers, o.retain, o.rate, o.duration, o.calls = st.members, st.trimmers, stagedLimit, st.rate, time.Hour, true
	return o
}

// A scene is the verbs of a staged case. One that fails ends the case, by a panic that perform catches.
type scene struct{ *injector }

type unmet struct{ error }

// perform plays a case once all are linked and have written for a while, and then undoes whatever it left.
func (in *injector) perform(st stage) {
	s := scene{in}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case unmet:
			in.rec.add(event{Kind: broke, Text: cause.Error()})
		default:
			panic(cause)
		}
		in.load.share.Store(0)
		stopped := slices.DeleteFunc(slices.Clone(in.all), (*member).running)
		if err := errors.Join(drop(), stopped.each(in.boot)); err != nil {
			in.rec.add(event{Kind: broke, Text: err.Error()})
		}
	}()
	s.within(linkTime, "all link", func() bool {
		return !slices.ContainsFunc(in.all, func(m *member) bool { return len(m.status().Neighbours) < min(quorum, len(in.all)-1) })
	})
	s.chatter(10 * time.Second)
	st.play(s, in.all)
}

func (m *member) status() *status { return m.app.Load().status.Load() }

func (s scene) must(err error) {
	if err != nil {
		panic(unmet{err})
	}
}

func (s scene) pass(d time.Duration) { sleep(s.ctx, d) }

func (s scene) expect(ok bool, what string) {
	if ok {
		log.Printf("%5.1fs %s", time.Since(s.load.start).Seconds(), what)
		return
	}
	for _, m := range s.all {
		log.Printf("       member %d: %+v", m.index, *m.status())
	}
	s.must(fmt.Errorf("expected in vain: %s", what))
}

func (s scene) within(d time.Duration, what string, holds func() bool) {
	ok := holds()
	for until := time.Now().Add(d); !ok && time.Now().Before(until) && sleep(s.ctx, pollGap); {
		ok = holds()
	}
	s.expect(ok, fmt.Sprintf("within %v, %s", d, what))
}

func (s scene) throughout(d time.Duration, what string, holds func() bool) {
	ok := holds()
	for until := time.Now().Add(d); ok && time.Now().Before(until) && sleep(s.ctx, pollGap); {
		ok = holds()
	}
	s.expect(ok, fmt.Sprintf("for %v, %s", d, what))
}

// chatter has all apps write for a time, and leaves them writing.
func (s scene) chatter(d time.Duration) {
	s.load.share.Store(100)
	s.pass(d)
}

// hush ends the load, and waits until the members named have nothing left to send.
func (s scene) hush(g ...*member) {
	s.load.share.Store(0)
	s.pass(time.Second)
	s.within(linkTime, "all is confirmed", func() bool {
		return !slices.ContainsFunc(g, func(m *member) bool { return m.status().Outbox > 0 })
	})
}

// say sends one message, and returns its ID, or "" if it was refused.
func (s scene) say(m *member) string {
	a := m.app.Load()
	key, _ := a.newKey()
	try := event{Kind: tried, Key: key, Text: key, Size: smallestPayload}
	try.Sum = sum(payloadOf(try))
	a.rec.add(try)
	return a.insist(a.ctx, try, false)
}

// post is say for a message that must be sent. The load may keep the outbox full for a while.
func (s scene) post(m *member) (id string) {
	s.within(linkTime, fmt.Sprintf("member %d sends", m.index), func() bool { id = s.say(m); return id != "" })
	return id
}

// logOf returns what a member's app has got in its present life.
func (s scene) logOf(m *member) []event {
	record, _ := readRecord(m.file(recordExtension)) // it fails on a line that is being written
	lives := splitLives(m.index, record)
	if len(lives) == 0 {
		return nil
	}
	return lives[len(lives)-1].log
}

func (s scene) has(m *member, id string) bool {
	return slices.ContainsFunc(s.logOf(m), func(e event) bool { return e.ID == id })
}

func (s scene) hears(d time.Duration, m *member, id string) {
	s.within(d, fmt.Sprintf("member %d gets %q", m.index, id), func() bool { return s.has(m, id) })
}

// confirms waits for a message to leave its author's outbox. An author that trims may forget it at once.
func (s scene) confirms(d time.Duration, m *member, id string) {
	s.within(d, fmt.Sprintf("%q is confirmed", id), func() bool {
		var reply struct{ State string }
		a := m.app.Load()
		return a.get(s.ctx, a.channel+"/messages/"+id, &reply) == nil && (reply.State == "confirmed" || a.trims && reply.State == "unknown")
	})
}

// during records a fault for as long as some steps take.
func (s scene) during(name string, g group, do func(group, time.Duration) error) {
	var failed error
	s.strike(blow{name: name, do: func(g group, d time.Duration) error {
		failed = do(g, d)
		return nil
	}}, g, 0, false)
	s.must(failed)
}

// steps makes a scene's steps fit where a fault has something happen meanwhile, so that the fault is undone if one fails.
func steps(play func()) func(group, time.Duration) error {
	return func(group, time.Duration) (err error) {
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("%v", cause)
			}
		}()
		play()
		return nil
	}
}

// off keeps members killed during some steps.
func (s scene) off(g group, play func()) {
	s.during("off", g, func(g group, d time.Duration) error {
		g.halt(syscall.SIGKILL)
		return errors.Join(steps(play)(g, d), g.each(s.boot))
	})
}

// apart keeps members cut off from the rest during some steps.
func (s scene) apart(g group, play func()) {
	s.during("partition", g, func(g group, d time.Duration) error { return s.cut(g, d, steps(play)) })
}

// full keeps the first member's disk full during some steps.
func (s scene) full(play func()) { s.during("full disk", s.all[:1], s.fill(steps(play))) }
