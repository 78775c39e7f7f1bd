package testnet

import (
	"bytes"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
)

const (
	// fromTunnel stands for a node's number where packets come from another machine.
	fromTunnel = -1
	// rest is a worker's sleep between rounds. It makes batches, and adds about a millisecond to each hop.
	rest = 500 * time.Microsecond
	// longestWait is how soon an idle worker notices the end.
	longestWait = 50 * time.Millisecond
	// batch is the most packets read from one device in a round, so that none holds up the others.
	batch = 256
	// niceness is the highest priority of an ordinary thread.
	niceness = -20
	// ipHeader is the length in bytes of an IPv4 header, which ends with the destination.
	ipHeader = 20
)

// packet is on its way to a node. It is first through its sender's link, then through its receiver's.
type packet struct {
	due      mono.Time
	order    uint64 // keeps packets that are due together in order, since TCP takes reordering for loss
	to       int
	data     []byte
	received bool
	late     time.Duration // added by this machine's forwarder
}

// worker reads some of the devices, and carries each packet that it reads all the way.
type worker struct {
	network *Network
	polled  []unix.PollFd
	sources []int // the node behind each of polled
	flying  packets
	order   uint64
	buffer  [impair.MaxPacket]byte
	tally   tally
}

func (w *worker) watch(fd, source int) {
	w.polled = append(w.polled, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	w.sources = append(w.sources, source)
}

// run takes the cores ahead of the phones, so that on a crowded machine the network stays on time.
func (w *worker) run(ctx context.Context) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err == nil {
		err = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness) // on Linux, of this thread alone
	}
	if err != nil {
		return fmt.Errorf("raising the forwarder's priority: %w", err)
	}
	defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, int(usual.Nice)) }()
	for ctx.Err() == nil {
		if err := w.round(); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) round() error {
	wait := longestWait
	if len(w.flying) > 0 {
		wait = max(0, min(wait, w.flying[0].due.Sub(w.network.now())))
	}
	timeout := unix.NsecToTimespec(int64(wait))
	if _, err := unix.Ppoll(w.polled, &timeout, nil); err != nil && !errors.Is(err, unix.EINTR) {
		return fmt.Errorf("waiting for packets: %w", err)
	}
	for i, fd := range w.polled {
		if fd.Revents != 0 {
			w.read(int(fd.Fd), w.sources[i])
		}
	}
	for now := w.network.now(); len(w.flying) > 0 && w.flying[0].due <= now; {
		w.advance(heap.Pop(&w.flying).(*packet))
	}
	pause := unix.NsecToTimespec(int64(rest))
	_ = unix.Nanosleep(&pause, nil) // time.Sleep would round up to a millisecond
	return nil
}

func (w *worker) read(fd, source int) {
	for range batch {
		size, err := unix.Read(fd, w.buffer[:])
		if err != nil {
			return
		}
		data := w.buffer[:size]
		to, ok := w.network.destination(data)
		switch {
		case !ok:
		case source != fromTunnel:
			w.send(source, to, data)
		case w.network.nodes[to] != nil:
			w.receive(&packet{to: to, data: bytes.Clone(data)})
		}
	}
}

// destination returns the node that an IP packet is for. A packet for any other address goes nowhere.
func (n *Network) destination(data []byte) (node int, ok bool) {
	if len(data) < ipHeader || data[0]>>4 != 4 {
		return 0, false
	}
	number := binary.BigEndian.Uint32(data[ipHeader-4:]) - firstAddress
	return int(number), number < uint32(len(n.nodes))
}

func (w *worker) send(from, to int, data []byte) {
	sender, now := w.network.nodes[from], w.network.now()
	sender.meter.Sent(now, len(data))
	due, copies := sender.link.Send(now, len(data)-impair.HeaderBytes)
	w.tally.sent++
	if !w.network.history().Passes(from, to, now) {
		return
	}
	for _, at := range due[:copies] {
		w.fly(&packet{due: at, to: to, data: bytes.Clone(data)})
	}
}

func (w *worker) advance(p *packet) {
	now := w.network.now()
	p.late += now.Sub(p.due)
	w.tally.late[min(now.Sub(p.due).Milliseconds(), lateBuckets-1)]++
	var err error
	switch receiver := w.network.nodes[p.to]; {
	case receiver == nil:
		err = w.network.toMachine(p)
	case !p.received:
		w.receive(p)
	default:
		_, err = unix.Write(receiver.tun, p.data)
		receiver.meter.Received(now, len(p.data), p.late)
		w.tally.arrived++
	}
	if err != nil {
		w.tally.overflows++
	}
}

func (w *worker) receive(p *packet) {
	receiver, now := w.network.nodes[p.to], w.network.now()
	receiver.receiving.Lock()
	through, ok := receiver.link.Receive(now, len(p.data)-impair.HeaderBytes)
	receiver.receiving.Unlock()
	if ok {
		p.due, p.received = through.Add(receiver.link.Delay), true
		w.fly(p)
	}
}

func (w *worker) fly(p *packet) {
	w.order++
	p.order = w.order
	heap.Push(&w.flying, p)
}

// packets is a heap with the first that is due on top.
type packets []*packet

func (h packets) Len() int      { return len(h) }
func (h packets) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *packets) Push(p any)   { *h = append(*h, p.(*packet)) }

func (h packets) Less(i, j int) bool {
	return h[i].due < h[j].due || (h[i].due == h[j].due && h[i].order < h[j].order)
}

func (h *packets) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
