package front

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/net/udp"
)

// outbox sends the engine's own packets, so that the engine makes no system call for them under its lock. They pass through
// three stages: held during a step, released at its end, and being sent. Those for other keepers go first.
type outbox struct {
	port udp.Port
	// held is guarded by the engine's lock.
	held    parcels
	stirred chan struct{}
	lost    atomic.Uint64

	mu       sync.Mutex // guards the next two
	released parcels
	since    time.Time

	sending parcels
}

// parcels holds the packets for other keepers, and then all others.
type parcels [2]udp.Batch

func (p *parcels) empty() bool { return p[0].Len()+p[1].Len() == 0 }

func newOutbox(port udp.Port) *outbox { return &outbox{port: port, stirred: make(chan struct{}, 1)} }

func (o *outbox) hold(to netip.AddrPort, datagram []byte, forKeeper bool) {
	if forKeeper {
		o.held[0].Add(to, datagram)
	} else {
		o.held[1].Add(to, datagram)
	}
}

func (o *outbox) release() {
	if o.held.empty() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.released.empty() {
		o.since = time.Now()
	}
	for kind := range o.held {
		held, released := &o.held[kind], &o.released[kind]
		fitting := min(held.Len(), room-released.Len())
		for i := range fitting {
			released.Add(held.At(i).Addr, held.At(i).Data)
		}
		o.lost.Add(uint64(held.Len() - fitting))
		held.Reset()
	}
	signal(o.stirred)
}

// waited returns for how long the oldest released packet has.
func (o *outbox) waited() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.released.empty() {
		return 0
	}
	return time.Since(o.since)
}

func (o *outbox) run(stopping <-chan struct{}) {
	for {
		select {
		case <-stopping:
			return
		case <-o.stirred:
			o.send()
		}
	}
}

func (o *outbox) send() {
	o.mu.Lock()
	o.sending, o.released = o.released, o.sending
	o.mu.Unlock()
	for kind := range o.sending {
		o.lost.Add(uint64(o.port.WriteBatch(&o.sending[kind])))
		o.sending[kind].Reset()
	}
}
