//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// processTimeout is how long a node may take to start or to stop, on a crowded machine.
const processTimeout = 30 * time.Second

// A member is one `skein node` process, with its folder, its app and its record.
type member struct {
	index     int
	skein     string // the program
	disk      string // holds the node's folder
	records   string // the folder of all records
	udp, http string
	seeds     []string // other members' addresses, to join through
	rec       *recorder
	fromNow   atomic.Bool // it skips the history whenever it joins

	options  options
	upToDate atomic.Bool // it runs the program under test, and not an older one
	retain   int         // bytes of history that it keeps; 0 is all
	copies   bool        // its next life begins on a plain copy of a folder that another member runs
	recovers bool        // its next life begins on a disk that shows a loss

	busy    sync.Mutex // held by a fault
	app     atomic.Pointer[app]
	process *os.Process
	doomed  atomic.Bool // the process is expected to end
	exited  chan struct{}
}

func (m *member) dir() string { return filepath.Join(m.disk, "node") }

func (m *member) file(extension string) string {
	return filepath.Join(m.records, strconv.Itoa(m.index)+extension)
}

func (m *member) open() (err error) {
	m.rec, err = openRecorder(m.file(recordExtension))
	return errors.Join(err, os.MkdirAll(m.disk, 0o700))
}

// boot starts the node and waits until it answers.
func (m *member) boot(ctx context.Context) (c client, key string, err error) {
	logFile, err := os.OpenFile(m.file(".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return c, "", err
	}
	defer logFile.Close()
	cmd := exec.Command(m.skein, "node", "--dir", m.dir(), "--listen", m.udp, "--http", m.http, "--outbox-limit", strconv.Itoa(outboxLimit))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stderr = logFile
	if err := cmd.Start(); err != nil {
		return c, "", err
	}
	m.process, m.exited = cmd.Process, make(chan struct{})
	m.doomed.Store(false)
	m.upToDate.Store(m.skein == m.options.skein)
	go m.reap(cmd, m.exited)

	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	for sleep(ctx, retryGap) && m.running() {
		token, _ := os.ReadFile(filepath.Join(m.dir(), "token")) // absent until the node is ready
		c = client{url: "http://" + m.http, token: strings.TrimSpace(string(token))}
		var node struct{ Key string }
		if err = c.get(ctx, "/v1/node", &node); err == nil {
			return c, node.Key, nil
		}
	}
	return c, "", errors.Join(fmt.Errorf("member %d did not start: %s", m.index, m.lastWords()), err)
}

func (m *member) reap(cmd *exec.Cmd, exited chan struct{}) {
	defer close(exited)
	_ = cmd.Wait() // ProcessState says more
	killed := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
	if !m.doomed.Load() || !killed && !cmd.ProcessState.Success() {
		m.rec.add(event{Kind: broke, Text: fmt.Sprintf("the node ended with %v: %s", cmd.ProcessState, m.lastWords())})
	}
}

// lastWords is the node's panic, or else the end of its log.
func (m *member) lastWords() string {
	const most = 600 // bytes: a few lines
	text, err := os.ReadFile(m.file(".log"))
	if err != nil {
		return err.Error()
	}
	if _, after, ok := strings.Cut(string(text), "panic: "); ok {
		return after[:min(len(after), most)]
	}
	return string(text[max(0, len(text)-most):])
}

func (m *member) running() bool {
	select {
	case <-m.exited:
		return false
	default:
		return m.process != nil
	}
}

// halt ends the node with SIGKILL or SIGTERM, and waits for it.
func (m *member) halt(signal syscall.Signal) {
	if !m.running() {
		return
	}
	m.doomed.Store(true)
	_ = m.process.Signal(signal) // if it has just ended by itself, reap reports that
	select {
	case <-m.exited:
	case <-time.After(processTimeout):
		m.rec.add(event{Kind: broke, Text: fmt.Sprintf("the node ignored the signal %q", signal)})
		m.halt(syscall.SIGKILL)
	}
}

// create starts the node and makes the channel.
func (m *member) create(ctx context.Context) (invite string, err error) {
	c, _, err := m.boot(ctx)
	if err != nil {
		return "", err
	}
	defer m.halt(syscall.SIGTERM)
	var reply struct{ ID, Invite string }
	if err := c.post(ctx, "/v1/channels", map[string]any{"name": "audit"}, &reply); err != nil {
		return "", err
	}
	err = c.get(ctx, "/v1/channels/"+reply.ID+"/invite", &reply)
	return reply.Invite, err
}

func (m *member) join(ctx context.Context, c client, invite string) error {
	request := map[string]any{"invite": invite, "members": m.seeds, "from_now": m.fromNow.Load(), "retain_bytes": m.retain}
	if err := c.post(ctx, "/v1/join", request, nil); err != nil {
		return fmt.Errorf("member %d joining: %w", m.index, err)
	}
	return nil
}

// live starts the node and its app. A new life joins the channel; one that goes on must still be in it.
func (m *member) live(ctx context.Context, l load, invite string, newLife bool) error {
	c, key, err := m.boot(ctx)
	if err != nil {
		return err
	}
	if newLife {
		if err := m.join(ctx, c, invite); err != nil {
			return err
		}
		m.rec.add(event{Kind: born, Author: key, FromNow: m.fromNow.Load(), Trims: m.retain > 0, Recovers: m.recovers, Copies: m.copies, Older: !m.upToDate.Load()})
		m.recovers, m.copies = false, false
	}
	var joined struct{ Channels []struct{ ID string } }
	if err := c.get(ctx, "/v1/channels", &joined); err != nil || len(joined.Channels) != 1 {
		return errors.Join(fmt.Errorf("member %d is in %d channels, not one", m.index, len(joined.Channels)), err)
	}
	c.channel = "/v1/channels/" + joined.Channels[0].ID
	record, err := readRecord(m.file(recordExtension))
	if err != nil {
		return err
	}
	a := &app{client: c, rec: m.rec, trims: m.retain > 0, author: author{load: l, member: m.index}}
	if lives := splitLives(m.index, record); newLife && len(lives) > 1 {
		a.offer(ctx, lives[len(lives)-2].lastPosition())
	}
	a.start(ctx, record)
	if m.options.calls {
		a.startCalls(&m.upToDate, m.options.stage == "")
	}
	m.app.Store(a)
	return nil
}

// finish writes the end of the record.
func (m *member) finish(ctx context.Context) error {
	a := m.app.Load()
	a.close()
	record, err := readRecord(m.file(recordExtension))
	if err == nil {
		a.finish(ctx, record)
	}
	return err
}
