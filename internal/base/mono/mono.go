// Package mono is the time that the protocol runs on: a count that only grows, passed in by whoever
// drives the protocol. It has no relation to a wall clock, and none between two nodes.
package mono

import (
	"math"
	"time"
)

// Time is the nanoseconds since an arbitrary start. Drivers never pass a negative one.
type Time int64

// Never is later than any real time. It is the deadline of something with nothing to do.
const Never Time = math.MaxInt64

// LongAgo is earlier than any real time by more than any timeout.
const LongAgo Time = math.MinInt64 / 4

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u the time t is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Seconds returns so many seconds as a duration.
func Seconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
