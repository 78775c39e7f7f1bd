package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// A request is looked at each stallTick. It ends after stallTicks looks at which no byte had moved, and may otherwise take as long
	// as it needs. After doubtTicks of them, it ends if its connection is on a network that the machine has left.
	stallTick  = time.Second
	stallTicks = 60
	doubtTicks = 2
	// A request that is cancelled after impatientTicks of them ends its connection too, or a user who keeps trying again would never leave it.
	impatientTicks = 10
	// maxRead bounds one read of a body. HTTP/2 would take 512 KiB at once, which a slow line needs over a minute to send.
	maxRead = 16 << 10
)

var errNetworkLeft = errors.New("the machine has moved to another network")

// A line is what the system can tell of one request's connection.
type line interface {
	// moved reports whether the peer has acknowledged bytes since the last call.
	moved() bool
	// abandoned reports whether the machine would now reach the peer from another address, or has only a network that cannot.
	abandoned() bool
	// hangUp keeps later requests off this connection, and off the idle ones beside it.
	hangUp()
}

// stallWatch ends a request on which no byte moves.
type stallWatch struct {
	line line
	read atomic.Bool
}

// run returns when ctx has ended.
func (w *stallWatch) run(ctx context.Context, tick time.Duration, end context.CancelCauseFunc) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for still := 0; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			if still >= impatientTicks && !w.read.Load() {
				w.line.hangUp()
			}
			return
		case <-ticker.C:
		}
		read, acknowledged := w.read.Swap(false), w.line.moved()
		still++
		switch {
		case read || acknowledged:
			still = 0
		case still >= stallTicks:
			end(fmt.Errorf("no byte moved for %v", stallTicks*tick))
			w.line.hangUp()
		case still >= doubtTicks && w.line.abandoned():
			end(errNetworkLeft)
			w.line.hangUp()
		}
	}
}

// watched returns a body whose reads count as movement.
func (w *stallWatch) watched(body io.Reader) io.Reader { return movingReader{body, &w.read} }

type movingReader struct {
	body io.Reader
	read *atomic.Bool
}

func (r movingReader) Read(into []byte) (int, error) {
	r.read.Store(true)
	return r.body.Read(into[:min(len(into), maxRead)])
}
