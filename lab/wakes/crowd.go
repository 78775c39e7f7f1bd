package wakes

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/udp"
)

// A keeper can serve tens of thousands of wakes a second, which is more than a machine can make with a socket and a goroutine for
// each. So here many phones share a socket. They run the real session code, with its retries.

const (
	// crowdSockets is enough for the kernel to spread them evenly over a keeper's fronts.
	crowdSockets = 128
	// sweepEvery is how often the timers of a socket's phones are looked at.
	sweepEvery = 5 * time.Millisecond
)

// Crowd is phones that load a fleet on loopback, at little cost to themselves.
type Crowd struct {
	*Phones
	sockets []*sharedSocket
	// sleepers are the phones that wake. They keep their resumption tickets from one run to the next.
	sleepers []*crowdPhone
	running  sync.WaitGroup
	closed   chan struct{}
}

type sharedSocket struct {
	socket *udp.Socket
	port   udp.Port
	began  time.Time
	// loss is the share of packets that is dropped each way.
	loss float64

	mu      sync.Mutex // guards all below, and the phones
	entropy *mathrand.ChaCha8
	out     udp.Batch
	// bySession finds a phone by the bytes that follow the kind of its hello.
	bySession map[[8]byte]*crowdPhone
	// awake holds the phones whose timers run.
	awake map[*crowdPhone]bool
	// unflushed holds those that have had an input since they last sent.
	unflushed []*crowdPhone
	retries   []retry
}

// retry is a call that a keeper has put off.
type retry struct {
	at  time.Time
	ask func()
}

// backoff spaces the repeats of one call as a phone does. The zero value is for a call that has not been repeated.
type backoff time.Duration

func (b *backoff) retry(s *sharedSocket, ask func()) {
	*b = max(backoff(50*time.Millisecond), *b*2)
	s.retries = append(s.retries, retry{time.Now().Add(time.Duration(*b)), ask})
}

type crowdPhone struct {
	*session.Endpoint
	key    ed25519.PrivateKey
	socket *sharedSocket
	// offset is by how much its clock is behind the socket's. A phone's clock stands still between preparing a wake and beginning it.
	offset time.Duration
	// preparing is true while the phone's packets go to prepared, and not to the socket.
	preparing bool
	prepared  []udp.Datagram
}

// NewCrowd opens the sockets. Loss is the share of packets that they drop each way.
func (p *Phones) NewCrowd(loss float64) (*Crowd, error) {
	c := &Crowd{Phones: p, closed: make(chan struct{})}
	for range crowdSockets {
		socket, err := udp.Listen(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		var seed [32]byte
		rand.Read(seed[:])
		s := &sharedSocket{socket: socket, began: time.Now(), loss: loss, entropy: mathrand.NewChaCha8(seed), bySession: map[[8]byte]*crowdPhone{}, awake: map[*crowdPhone]bool{}}
		c.sockets = append(c.sockets, s)
		ports, err := socket.Split(1)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		s.port = ports[0]
		c.running.Go(s.read)
	}
	c.running.Go(c.sweep)
	return c, nil
}

// Close frees the sockets.
func (c *Crowd) Close() (err error) {
	close(c.closed)
	for _, s := range c.sockets {
		err = errors.Join(err, s.socket.Close())
	}
	c.running.Wait()
	return err
}

func (c *Crowd) newPhone(number int) *crowdPhone {
	p := &crowdPhone{key: newKey(), socket: c.sockets[number%len(c.sockets)]}
	p.Endpoint = session.New(session.Config{Key: p.key, Suite: link.Secure{}, Entropy: p.socket.entropy, Send: p.send})
	return p
}

func (p *crowdPhone) public() wire.Key { return wire.KeyOf(p.key) }

func (p *crowdPhone) now() mono.Time { return mono.Time(time.Since(p.socket.began) - p.offset) }

func (p *crowdPhone) send(to netip.AddrPort, packet []byte) {
	s := p.socket
	if session.IsHello(packet) {
		s.bySession[[8]byte(packet[1:])] = p
	}
	switch {
	case p.preparing:
		p.prepared = append(p.prepared, udp.Datagram{Addr: to, Data: slices.Clone(packet)})
	case !s.loses():
		s.out.Add(to, packet)
	}
}

func (s *sharedSocket) loses() bool { return s.loss > 0 && mathrand.Float64() < s.loss } //nolint:gosec // it is only load

// with runs a function that uses the socket's phones, and then sends their packets.
func (s *sharedSocket) with(use func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use()
	for ; len(s.unflushed) > 0; s.unflushed = s.unflushed[1:] {
		s.unflushed[0].Flush(s.unflushed[0].now())
	}
	s.port.WriteBatch(&s.out)
	s.out.Reset()
}

func (s *sharedSocket) read() {
	for {
		datagrams, _, err := s.port.ReadBatch()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.with(func() {
			for _, d := range datagrams {
				if !session.Owns(d.Data) || s.loses() {
					continue
				}
				if p := s.bySession[[8]byte(d.Data[1:])]; s.awake[p] {
					p.Receive(p.now(), d.Addr, d.Data)
					s.unflushed = append(s.unflushed, p)
				}
			}
		})
	}
}

func (c *Crowd) sweep() {
	for {
		select {
		case <-c.closed:
			return
		case <-time.After(sweepEvery):
		}
		for _, s := range c.sockets {
			s.with(s.sweep)
		}
	}
}

func (s *sharedSocket) sweep() {
	sweptAt := time.Now()
	s.retries = slices.DeleteFunc(s.retries, func(r retry) bool {
		due := r.at.Before(sweptAt)
		if due {
			r.ask()
		}
		return due
	})
	for p := range s.awake {
		if now := p.now(); p.Deadline() <= now {
			p.Flush(now)
		}
	}
}

// sleep ends the phone's sessions. It keeps its tickets.
func (p *crowdPhone) sleep() {
	p.HangUp(p.now())
	delete(p.socket.awake, p)
}

// schedule times calls that begin at an even rate, whether or not the earlier ones have ended.
type schedule struct {
	rate     int
	duration time.Duration
	began    time.Time

	mu sync.Mutex
	// took is 0 for a call that has not ended.
	took  []time.Duration
	ended int
	wrong []error
}

func newSchedule(rate int, duration time.Duration) *schedule {
	return &schedule{rate: rate, duration: duration, took: make([]time.Duration, int(duration.Seconds()*float64(rate)))}
}

func (s *schedule) due(call int) time.Duration {
	return time.Duration(call) * time.Second / time.Duration(s.rate)
}

// run begins each call when it is due, on a few goroutines, and returns once all have ended or failed.
func (s *schedule) run(begin func(call int)) Outcome {
	const lanes = 4
	s.began = time.Now()
	var all sync.WaitGroup
	for lane := range lanes {
		all.Go(func() {
			for call := lane; call < len(s.took); call += lanes {
				time.Sleep(s.due(call) - time.Since(s.began))
				begin(call)
			}
		})
	}
	all.Wait()
	for !s.allEnded() && time.Since(s.began) < s.duration+patience {
		time.Sleep(sweepEvery)
	}
	return s.outcome()
}

func (s *schedule) end(call int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took[call], s.ended = max(1, time.Since(s.began)-s.due(call)), s.ended+1
}

func (s *schedule) fail(wrong error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wrong = append(s.wrong, wrong)
}

func (s *schedule) allEnded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended == len(s.took)
}

func (s *schedule) outcome() Outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	took, failed, inTime := slices.Clone(s.took), 0, 0
	for call := range took {
		if took[call] == 0 || took[call] > patience {
			took[call], failed = patience, failed+1
		} else if s.due(call)+took[call] <= s.duration {
			inTime++
		}
	}
	return summarise(took, failed, inTime, s.wrong)
}
