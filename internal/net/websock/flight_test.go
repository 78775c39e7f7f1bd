package websock

import (
	"context"
	"io"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
)

// line is a socket that takes any number of bytes at once, as the system does, and carries rate of them a second.
type line struct {
	Socket
	rate int
	trip time.Duration

	mu                           sync.Mutex
	free                         time.Time
	inFlight, mostInFlight, done int
	longest                      int
	// shortAt is when the last packet of one byte came through.
	shortAt time.Time
}

func (*line) SetReadLimit(int64) {}
func (*line) CloseNow() error    { return nil }

func (*line) Reader(ctx context.Context) (websocket.MessageType, io.Reader, error) {
	<-ctx.Done()
	return 0, nil, ctx.Err()
}

func (l *line) Write(_ context.Context, _ websocket.MessageType, message []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	size := len(message)
	l.free = time.Now().Add(max(time.Until(l.free), 0) + time.Duration(size)*time.Second/time.Duration(l.rate))
	l.inFlight += size
	l.mostInFlight, l.longest = max(l.mostInFlight, l.inFlight), max(l.longest, size)
	time.AfterFunc(time.Until(l.free)+l.trip, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.inFlight, l.done = l.inFlight-size, l.done+size
	})
	return eachPacket(message, func(_ netip.AddrPort, packet []byte) {
		if len(packet) == 1 {
			l.shortAt = l.free
		}
	})
}

func (l *line) start(t *testing.T) *Conn {
	c := New(l)
	c.Shape(func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.inFlight
	})
	run(t.Context(), c, Handler{})
	return c
}

func TestABurstHoldsUpAThinLineOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &line{rate: 8000, trip: 50 * time.Millisecond}
		c := l.start(t)
		for range 3 {
			for range 100 {
				c.Send(addr, make([]byte, 1200))
			}
			time.Sleep(2 * time.Second)
			began := time.Now()
			c.Send(addr, []byte{1})
			time.Sleep(5 * time.Second)
			l.mu.Lock()
			if waited := l.shortAt.Sub(began); waited < 0 || waited > time.Second || l.mostInFlight > firstWindow+maxMessage || l.longest > maxMessage {
				t.Errorf("a later packet waited %v, with up to %d bytes in flight, in messages of up to %d", waited, l.mostInFlight, l.longest)
			}
			l.mu.Unlock()
		}
	})
}

func TestAShapedStreamFillsItsLine(t *testing.T) {
	for _, l := range []*line{{rate: 4000, trip: 300 * time.Millisecond}, {rate: 1_000_000, trip: 90 * time.Millisecond}, {rate: 200_000, trip: 600 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 30
			c := l.start(t)
			for range seconds * 100 {
				for range 1 + l.rate/100_000 {
					c.Send(addr, make([]byte, 1200))
				}
				time.Sleep(10 * time.Millisecond)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.done < l.rate*seconds*8/10 {
				t.Errorf("a line of %d bytes a second and %v carried %d", l.rate, l.trip, l.done/seconds)
			}
		})
	}
}
