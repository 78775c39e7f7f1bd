//go:build !linux && !darwin

package timer

import "time"

var started = time.Now()

// Steady reads a clock that nobody can set. On Windows it runs on while the machine sleeps.
func Steady() time.Duration { return time.Since(started) }

// Boot is empty, since Steady begins anew with each process.
func Boot() string { return "" }
