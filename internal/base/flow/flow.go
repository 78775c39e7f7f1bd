// Package flow measures and limits rates on the protocol's clock.
package flow

import (
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// Limit is a sustained rate per second, and the burst that may come on top of it.
type Limit struct{ Rate, Burst float64 }

// Bucket is a token bucket. The zero value is full.
type Bucket struct {
	used float64
	at   mono.Time
}

// Left returns how much may be spent now. It is negative after spending on credit.
func (b *Bucket) Left(now mono.Time, limit Limit) float64 {
	b.used = max(0, b.used-limit.Rate*now.Sub(b.at).Seconds())
	b.at = now
	return limit.Burst - b.used
}

// Spend takes amount, on credit if need be.
func (b *Bucket) Spend(now mono.Time, limit Limit, amount int) {
	b.Left(now, limit)
	b.used += float64(amount)
}

// Reset leaves the bucket owing debt, whatever it held.
func (b *Bucket) Reset(now mono.Time, limit Limit, debt float64) {
	b.used, b.at = limit.Burst+debt, now
}

// Take spends amount if anything is left, and reports whether it did.
func (b *Bucket) Take(now mono.Time, limit Limit, amount int) bool {
	if b.Left(now, limit) <= 0 {
		return false
	}
	b.used += float64(amount)
	return true
}

// Refilled returns when something is left again.
func (b *Bucket) Refilled(now mono.Time, limit Limit) mono.Time {
	debt := max(0, -b.Left(now, limit))
	return now.Add(mono.Seconds(debt/limit.Rate) + time.Millisecond)
}

// Meter is a count that fades exponentially. The zero value is empty.
type Meter struct {
	count float64
	at    mono.Time
}

// Count returns the count, in which what happened one memory ago weighs 1/e.
func (m *Meter) Count(now mono.Time, memory time.Duration) float64 {
	if now > m.at {
		m.count *= math.Exp(-float64(now.Sub(m.at)) / float64(memory))
		m.at = now
	}
	return m.count
}

// Add counts amount.
func (m *Meter) Add(now mono.Time, memory time.Duration, amount float64) {
	m.count = m.Count(now, memory) + amount
}

// Rate returns the amount a second.
func (m *Meter) Rate(now mono.Time, memory time.Duration) float64 {
	return m.Count(now, memory) / memory.Seconds()
}
