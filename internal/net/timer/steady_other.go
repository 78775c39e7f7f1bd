//go:build !linux && !darwin

package timer

import "time"

var started = time.Now()

// Steady reads a clock that nobody can set. On Windows it runs on while the machine sleeps.
func Steady() time.Duration { return time.Since(started) }

// Boot names the process, since Steady begins anew with each.
func Boot() string { return started.UTC().Format(time.RFC3339Nano) }
