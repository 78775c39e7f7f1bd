package patient

import (
	"time"

	"kestrel.example/skein/internal/store/disk"
)

// keptHead is the most bytes that an idle writer keeps for the next head.
const keptHead = 4 << 10

// writer is a goroutine that appends for one caller at a time. A new one for each append would have to grow its stack each time.
type writer struct {
	calls   chan call
	results chan error
	clock   *time.Timer
	head    []byte
}

type call struct {
	file         disk.File
	head, shared []byte
}

func (p *FS) takeWriter() (w *writer) {
	if p.locked(func() { w, p.idle = p.idle, nil }); w != nil {
		return w
	}
	calls, results := make(chan call, 1), make(chan error, 1)
	p.running.Go(func() {
		for c := range calls {
			results <- c.file.Append(c.head, c.shared)
		}
	})
	return &writer{calls: calls, results: results, clock: time.NewTimer(p.tick)}
}

// keep makes w, which may be nil, the idle writer.
func (p *FS) keep(w *writer) {
	if p.locked(func() { w, p.idle = p.idle, w }); w != nil {
		w.stop()
	}
}

func (w *writer) stop() { close(w.calls) }

// append reports whether the call has ended in time. If not, its result is still to come.
func (w *writer) append(file disk.File, head, shared []byte, tick time.Duration) (ended bool, _ error) {
	own := append(w.head[:0], head...)
	if len(own) <= keptHead {
		w.head = own
	}
	w.calls <- call{file, own, shared}
	for range ticks {
		w.clock.Reset(tick)
		select {
		case err := <-w.results:
			return true, err
		case <-w.clock.C:
		}
	}
	return false, nil
}
