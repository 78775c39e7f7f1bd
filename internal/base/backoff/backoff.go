// Package backoff computes the pauses between retries that double up to a limit. It keeps no state and adds no jitter,
// so that each caller draws from its own seeded generator.
package backoff

import "time"

// maxDoublings keeps a pause of up to two hours from overflowing.
const maxDoublings = 20

// Doubled returns first, doubled so many times, up to limit. It is for a caller that counts its tries. A negative count is as 0.
func Doubled(first time.Duration, times int, limit time.Duration) time.Duration {
	return min(first<<min(max(times, 0), maxDoublings), limit)
}

// Next returns the pause that follows last. It is for a caller that keeps its last pause.
func Next(last, limit time.Duration) time.Duration { return Doubled(last, 1, limit) }
