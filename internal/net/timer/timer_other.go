//go:build !linux

package timer

import "time"

// Timer rings once for each time that it is set.
type Timer struct {
	timer  *time.Timer
	closed chan struct{}
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	t := &Timer{time.NewTimer(0), make(chan struct{})}
	t.timer.Stop()
	return t, nil
}

// Set makes the timer ring after d, instead of at any time set before.
func (t *Timer) Set(d time.Duration) { t.timer.Reset(d) }

// Wait returns true when the timer rings, and false once it is closed.
func (t *Timer) Wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

// Close ends a Wait. Call it once.
func (t *Timer) Close() {
	t.timer.Stop()
	close(t.closed)
}
