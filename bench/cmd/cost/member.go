package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// group is the members of one run.
type group struct {
	program, folder string
	line            *line // or nil
	members         []*member
}

// member is one process.
type member struct {
	process          *exec.Cmd
	addr, url, token string
	port             *port

	mu sync.Mutex
	// readAt holds when each message was read, by the number that its payload begins with.
	readAt map[uint64]time.Time
	twice  bool
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func (g *group) nextFolder() string { return filepath.Join(g.folder, strconv.Itoa(len(g.members))) }

func (g *group) start(ctx context.Context) (*member, error) {
	free, err := listen()
	if err != nil {
		return nil, err
	}
	dir, own := g.nextFolder(), free.LocalAddr().(*net.UDPAddr).AddrPort()
	m := &member{addr: own.String(), port: new(port), readAt: map[uint64]time.Time{}}
	if g.line != nil {
		if m.port, err = g.line.add(own); err != nil {
			return nil, err
		}
		m.addr = m.port.conn.LocalAddr().String()
	}
	m.process = exec.CommandContext(ctx, g.program, "node", "--dir", dir, "--log-level", "error", "--listen", own.String(), "--advertise", m.addr, "--http", "127.0.0.1:0")
	m.process.Stderr, m.process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(free.Close(), m.process.Start()); err != nil {
		return nil, err
	}
	g.members = append(g.members, m)
	return m, await(ctx, time.Minute, "the node has started", func() bool {
		m.url, m.token = text(dir, "url"), text(dir, "token")
		return m.url != "" && m.token != ""
	})
}

func (g *group) close() (err error) {
	for _, m := range g.members {
		_ = m.process.Process.Kill() // it may have ended already
		_ = m.process.Wait()
		m.mu.Lock()
		if m.twice {
			err = errors.New("a member read a message twice")
		}
		m.mu.Unlock()
	}
	return errors.Join(err, os.RemoveAll(g.folder))
}

// text returns what a file holds, or nothing.
func text(path ...string) string {
	data, _ := os.ReadFile(filepath.Join(path...))
	return strings.TrimSpace(string(data))
}

// open makes a request, with an idempotency key unless that is empty, and returns the answer's body.
func (m *member) open(ctx context.Context, method, path, key string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, m.url+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if request.Header.Set("Authorization", "Bearer "+m.token); key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	answer, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode >= http.StatusMultipleChoices {
		problem, _ := io.ReadAll(answer.Body)
		return nil, errors.Join(fmt.Errorf("%s %s: %s", method, path, problem), answer.Body.Close())
	}
	return answer.Body, nil
}

// reply holds the fields of the answers that are used here.
type reply struct{ ID, Invite string }

func (m *member) call(ctx context.Context, method, path, key string, body []byte) (r reply, err error) {
	answer, err := m.open(ctx, method, path, key, body)
	if err != nil {
		return r, err
	}
	whole, err := io.ReadAll(answer)
	return r, errors.Join(err, json.Unmarshal(whole, &r), answer.Close())
}

func (m *member) join(ctx context.Context, invite string) (channel string, err error) {
	r, err := m.call(ctx, http.MethodPost, "join", "", fmt.Appendf(nil, `{"invite": %q}`, invite))
	return r.ID, err
}

// follow reads the channel's stream until the process ends.
func (m *member) follow(ctx context.Context, channel string) error {
	body, err := m.open(ctx, http.MethodGet, "channels/"+channel+"/stream", "", nil)
	if err != nil {
		return err
	}
	go func() {
		lines := bufio.NewScanner(body)
		for lines.Buffer(make([]byte, 1<<16), 1<<20); lines.Scan(); {
			// Decoding whole lines would take a good part of the cores that the members run on.
			if _, payload, ok := bytes.Cut(lines.Bytes(), []byte(`"payload":"`)); ok {
				var head [9]byte
				_, _ = base64.StdEncoding.Decode(head[:], payload[:12]) // a wrong number shows as a message that never came
				m.note(binary.BigEndian.Uint64(head[:]))
			}
		}
	}()
	return nil
}

func (m *member) note(number uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.twice = m.twice || !m.readAt[number].IsZero()
	m.readAt[number] = time.Now()
}

func (m *member) read() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.readAt)
}

// usage is what a member has spent. The CPU is in microseconds.
type usage struct{ cpu, switches, flash, packets, bytes, read float64 }

func (m *member) proc() string { return fmt.Sprint("/proc/", m.process.Process.Pid) }

// field returns the number after a name in one of the process's files.
func (m *member) field(file, name string) (value float64) {
	_, rest, _ := strings.Cut(text(m.proc(), file), "\n"+name+":")
	_, _ = fmt.Sscan(rest, &value) // not every kernel has it
	return value
}

func (m *member) mostMemoryMB() float64 { return m.field("status", "VmHWM") * 1024 / 1e6 }

// spentSince returns what the member has spent since an earlier result.
func (m *member) spentSince(before usage) usage {
	u := usage{cpu: -before.cpu, switches: -before.switches, flash: m.field("io", "write_bytes") - before.flash, read: float64(m.read()) - before.read}
	threads, _ := filepath.Glob(m.proc() + "/task/*/schedstat") // the pattern is good
	for _, thread := range threads {
		var ran, waited, turns float64
		_, _ = fmt.Sscan(text(thread), &ran, &waited, &turns) // Go's threads do not end
		u.cpu, u.switches = u.cpu+ran/1000, u.switches+turns
	}
	m.port.mu.Lock()
	defer m.port.mu.Unlock()
	u.packets, u.bytes = m.port.packets-before.packets, m.port.bytes-before.bytes
	return u
}
