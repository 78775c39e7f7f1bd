package swarm

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

const (
	// socketFD is where a child finds its socket: the first after the three standard files.
	socketFD = 3
	// exitNoRoom is a child's exit code for errNoRoom.
	exitNoRoom = 75
	// stopTime is how long a stopped process is given to finish the system calls that it is in.
	stopTime = 5 * time.Millisecond
	// profileTime is how long a child is given to write its profile before it is killed.
	profileTime = time.Second
)

// errKilled ends a process that something other than the supervisor has killed.
var errKilled = errors.New("killed from outside")

// orders follow the setup on a child's standard input.
type orders struct {
	Hits  []plan.Hit
	Slots []plan.Slot
	// Nudge, unless nil, stands alone.
	Nudge *nudge
}

// process is a node in a process of its own.
type process struct {
	node    int
	cmd     *exec.Cmd
	orders  chan orders // a frozen child reads nothing, so a goroutine does the writing
	profile bool
	end     chan error
	gone    chan struct{}
}

// PhoneCommand returns a [Config].Command that runs a program, which must call [Serve].
func PhoneCommand(program string, args ...string) func() *exec.Cmd {
	return func() *exec.Cmd {
		cmd := exec.Command(program, args...)
		// Many phones share the cores, and spare threads would spin on them. The caller's setting wins.
		cmd.Env = append([]string{"GOMAXPROCS=1"}, os.Environ()...)
		return cmd
	}
}

// startProcess starts cmd by means of start. A child ends when its standard input does.
func startProcess(cmd *exec.Cmd, start func() error, s setup, socket *os.File, rounds int) (life, error) {
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if socket != nil {
		cmd.ExtraFiles = []*os.File{socket}
	}
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, childAttributes()
	if err := start(); err != nil {
		return nil, err
	}
	p := &process{s.Node, cmd, make(chan orders, rounds+1), s.Profile != "", make(chan error, 1), make(chan struct{})}
	go p.feed(input, s)
	go p.wait()
	return p, nil
}

func (p *process) feed(input io.WriteCloser, s setup) {
	defer input.Close()
	encoder := gob.NewEncoder(input)
	_ = encoder.Encode(s) // it fails only if the child is gone, which wait reports
	for o := range p.orders {
		_ = encoder.Encode(o)
	}
}

func (p *process) wait() {
	defer close(p.gone)
	err := p.cmd.Wait()
	switch p.cmd.ProcessState.ExitCode() {
	case -1:
		p.end <- errKilled
	case exitNoRoom:
		p.end <- errNoRoom
	default:
		p.end <- fmt.Errorf("its process ended: %w", err)
	}
}

func (p *process) tell(history *plan.History, slots []plan.Slot) {
	hits := slices.DeleteFunc(slices.Clone(history.Hits), func(hit plan.Hit) bool {
		return hit.Node != p.node && hit.Kind != scenario.Offline && hit.Kind != scenario.Partition
	})
	p.orders <- orders{Hits: hits, Slots: slots}
}

func (p *process) nudge(n nudge) { p.orders <- orders{Nudge: &n} }

func (p *process) ended() <-chan error { return p.end }

func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) } // as in feed

func (p *process) freeze() {
	p.signal(syscall.SIGSTOP)
	time.Sleep(stopTime)
}

func (p *process) thaw() { p.signal(syscall.SIGCONT) }

func (p *process) kill() (usage, error) {
	rss := peakMemory(p.cmd.Process.Pid)
	if !p.profile {
		p.signal(syscall.SIGKILL)
	}
	close(p.orders)
	select {
	case <-p.gone:
	case <-time.After(profileTime):
		p.signal(syscall.SIGKILL)
		<-p.gone
	}
	return usage{p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime(), rss}, nil
}

// Serve is the main function of a process that [Config].Command has started. It does not return.
func Serve(system System) {
	err := serve(system)
	if errors.Is(err, errNoRoom) {
		os.Exit(exitNoRoom)
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func serve(system System) error {
	var s setup
	var first orders
	decoder := gob.NewDecoder(os.Stdin)
	if err := errors.Join(decoder.Decode(&s), decoder.Decode(&first)); err != nil {
		return fmt.Errorf("a phone is started by the lab, not by hand: %w", err)
	}
	if err := startProfile(s.Profile); err != nil {
		return err
	}
	var socket *os.File
	if len(s.Addrs) == 0 {
		socket = os.NewFile(socketFD, "socket")
		defer socket.Close()
	}
	w, err := newWorld(s, plan.NewHistory(s.Nodes, first.Hits), socket)
	if err == nil {
		w.app.add(first.Slots)
		go obey(w, decoder)
		err = w.live(context.Background(), system)
	}
	return fmt.Errorf("phone %d: %w", s.Node, err)
}

// obey passes on orders, and ends the process without ceremony once the supervisor is gone.
func obey(w *world, decoder *gob.Decoder) {
	for {
		var o orders
		if decoder.Decode(&o) != nil {
			pprof.StopCPUProfile()
			os.Exit(0)
		}
		if o.Nudge != nil {
			w.nudge(*o.Nudge)
		} else {
			w.tell(plan.NewHistory(w.Nodes, o.Hits), o.Slots)
		}
	}
}

// startProfile starts a CPU profile, unless path is empty.
func startProfile(path string) error {
	if path == "" {
		return nil
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(f)
}
