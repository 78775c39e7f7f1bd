package wakes

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"github.com/prometheus/procfs"

	"kestrel.example/skein/internal/format/fleet"
)

// Network is where three servers and their phones are.
type Network interface {
	Addr(server int) netip.AddrPort
	Start(server int, cmd *exec.Cmd) error
	// AsPhone calls open where the sockets that it opens are some phone's.
	AsPhone(open func() error) error
}

// Loopback is the Network with the servers at a port and the two after it.
type Loopback uint16

// Addr implements Network.
func (l Loopback) Addr(server int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(l)+uint16(server))
}

// Start implements Network.
func (Loopback) Start(_ int, cmd *exec.Cmd) error { return cmd.Start() }

// AsPhone implements Network.
func (Loopback) AsPhone(open func() error) error { return open() }

// Servers is three processes.
type Servers struct {
	Network
	processes [fleet.Seats]*exec.Cmd
}

// Launch starts one, and returns once it has printed something.
func (s *Servers) Launch(server int, cmd *exec.Cmd) error {
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err := errors.Join(err, s.Start(server, cmd)); err != nil {
		return err
	}
	s.processes[server] = cmd
	if _, err := out.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("server %d did not start: %w", server, err)
	}
	return nil
}

func (s *Servers) kill(server int) {
	if cmd := s.processes[server]; cmd != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait() // it ends by the signal
	}
}

// Stop kills them all.
func (s *Servers) Stop() {
	for i := range s.processes {
		s.kill(i)
	}
}

// usage is what the servers have taken so far.
type usage struct {
	first, all time.Duration
	// resident is the first one's memory, in bytes.
	resident int
}

// UseDuring waits for a time, and describes what the servers have taken in it.
func (s *Servers) UseDuring(duration time.Duration) (string, error) {
	before, err := s.usage()
	began := time.Now()
	time.Sleep(duration)
	after, laterErr := s.usage()
	seconds := time.Since(began).Seconds()
	first, all := (after.first-before.first).Seconds()/seconds, (after.all-before.all).Seconds()/seconds
	return fmt.Sprintf("cores %.2f, of all three %.2f; %d MB", first, all, after.resident/1e6), errors.Join(err, laterErr)
}

func (s *Servers) usage() (u usage, err error) {
	for i, cmd := range s.processes {
		process, err := procfs.NewProc(cmd.Process.Pid)
		if err != nil {
			return u, err
		}
		stat, err := process.Stat()
		if err != nil {
			return u, err
		}
		if u.all += time.Duration(stat.CPUTime() * float64(time.Second)); i == 0 {
			u.first, u.resident = u.all, stat.ResidentMemory()
		}
	}
	return u, nil
}
