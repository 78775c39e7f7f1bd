package patient

import (
	"sync"
	"time"

	"kestrel.example/skein/internal/store/disk"
)

// heads holds the buffers for copies of heads, which their callers may reuse while an append hangs.
var heads = sync.Pool{New: func() any { return new([]byte) }}

// writer is a goroutine that appends for one caller at a time. A new one for each append would have to grow its stack each time.
type writer struct {
	calls   chan call
	results chan error
	clock   *time.Timer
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
	own := heads.Get().(*[]byte)
	*own = append((*own)[:0], head...)
	w.calls <- call{file, *own, shared}
	for range ticks {
		w.clock.Reset(tick)
		select {
		case err := <-w.results:
			heads.Put(own)
			return true, err
		case <-w.clock.C:
		}
	}
	return false, nil
}
